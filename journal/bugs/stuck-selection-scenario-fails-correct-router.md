# The scenario of a stuck selection sometimes failed a correct router

**Found by** a model that tested the core. It then failed 1 of 12 further runs, with two lost probes to one prefix at the takeover.

**Cause.** The scenario blocks selection for 25 s, so probes to changed prefixes leave by their old ports, which it tolerates as violations of Forwarding. If such a probe is sent just as the takeover begins,
the checker counts the same loss against P1, which covers only destinations whose path did not change.

**Fix.** The scenario tolerates P1, and requires `stable_probe_failure_count` to be 0. That counts every violation of P1 or Forwarding by a probe to an unchanged prefix.
It also requires `gap_after_takeover_count` to be 0, so a changed prefix is excused only until the takeover ends.

**Failed attempt** (`4161792`). Without the second bound, a model that had not written the change rejected it as weaker: a record in which the successor lost the probes of changed prefixes for 2 s passed. It wrote that bound.

**Test.** `scenarios/stuck-selection.yaml`.

## Duplicates

Without nonstop routing the scenario also failed Advertisements twice, with 332 and 768 duplicates before one neighbor's End-of-RIB. The second was in CI at `1b18712`, and all of its prefixes had changed during the stall.
A takeover may repeat the prefixes in flight, but the checker looked back only 10 s for them. The code of the router that repeats them was not traced.
The record of release 0.5.0 therefore has the start of the stall, in an optional field, and its checker permits a duplicate of a prefix that has changed since then until that End-of-RIB.

A first version permitted that after every resignation, for the changes of 30 s. A model that had not written it rejected it as weaker, and wrote this one.
The duplicates were a fault of the router, and [the exception is gone](../weakened-checks.md#duplicates-after-a-stuck-selection).
