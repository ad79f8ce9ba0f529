# A dial in progress escaped a hold-down

**Found by** a model, in runs of `scenarios/nonstop-fatal-update.yaml` on overloaded CPUs. 4 of 9 failed with `ca1e037`.

**Symptom.** A fatal UPDATE killed a fourth processor, although that one had already held its neighbor down.

**Cause.** The idle time refused inbound connections and new dials, but not the result of a dial that had begun before it.

**Fix.** That connection is rejected too. 9 of 9 such runs then passed.

**Tests.** `session.TestHoldDownRejectsADialInProgress` and the scenario.
