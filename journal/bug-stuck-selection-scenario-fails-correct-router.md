# The scenario of a stuck selection sometimes failed a correct router

**Found by** a model that tested the core. It then failed 1 of 12 further runs, with two lost probes to one prefix at the takeover.

**Cause.** The scenario blocks selection for 25 s, so probes to changed prefixes leave by their old ports, which it tolerates as violations of Forwarding. If such a probe is sent just as the takeover begins,
the checker counts the same loss against P1, which covers only destinations whose path did not change.

**Fix.** The scenario tolerates P1, and requires `stable_probe_failure_count` to be 0. That counts every violation of P1 or Forwarding by a probe to an unchanged prefix.
It also requires `gap_after_takeover_count` to be 0, so a changed prefix is excused only until the takeover ends.

**Failed attempt** (`4161792`). Without the second bound, a model that had not written the change rejected it as weaker: a record in which the successor lost the probes of changed prefixes for 2 s passed. It wrote that bound.

**Test.** `scenarios/stuck-selection.yaml`.
