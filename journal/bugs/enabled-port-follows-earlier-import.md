# A neighbor on a newly enabled port was imported under its old policy

**Found by** two independent testers (models), as a regression of `25e7b9e`.

**Symptom.** One costly commit enabled a customer's port and gave the customer a filter. 19,500 of its 20,000 rejected routes were announced, although neither config accepts them. With an export filter instead and no costly policy, 523,209 of 1M routes leaked.

**Cause.** An [earlier config](expiry-waits-for-evaluation.md) omitted the neighbors that a commit flushes, and the ports whose state changes in it. Enabling flushes nothing, and the card reports the port up only later.

**Fix.** It omits each neighbor whose session the commit changes. The RIB also knows whether the config disables a port, which covers third-party next hops on a port without a neighbor.

**Cost.** The prefixes that such a neighbor sends wait for their evaluation. That was not measured.

**Tests.** `rib.TestEnabledNeighborFollowsOnlyTheCurrentConfig`. Black box: `TestEnabledPortFollowsNewImportPolicy` and `TestCommitDoesNotLeakEnabledTransit`.
