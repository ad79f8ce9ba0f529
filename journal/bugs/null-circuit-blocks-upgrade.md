# A port with `isis: null` blocks the upgrade

- **Found by:** a model that tested the refusal of null circuits.
- **Symptom:** 00381d8b runs IS-IS on a port with `isis: null`. `nsfr upgrade` refuses that router and advises `isis: {}`, whose commit prints "No changes" and is not stored.
- **Cause:** The earlier release runs the new `config check` on its committed text, which applies the rules for a new config. It also stores no text whose settings are equal.
- **Status:** open for an explicit `null`. A bare `isis:` is accepted again since bbdebbc7.
- **Test:** `router/TestUpgradeWithNullCircuit`.
