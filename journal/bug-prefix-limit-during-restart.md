# A lower `maximum_prefixes` spared a restarting neighbor

**Found by** a tester, a model, as a lead.

**Symptom.** A commit lowered the limit to 49 while the neighbor had 100 stale routes. All stayed, although the limit with stale routes is twice the setting.

**Cause.** The commit's check counted only routes that were not stale, and could end only an established session.

**Fix.** The check also compares all routes with twice the limit. Without a connection, the failure ends the restart and deletes the routes. `config diff` lists that reset.
The neighbor may reconnect at once, and gets the Cease if it still exceeds the limit.

**Remainder,** by reading. If the processor dies before it applies that commit, the successor drops the paths, but their FIB entries stay until End-of-RIB or the deadline.

**Test.** `router/TestLowerPrefixLimitDuringRestart`.
