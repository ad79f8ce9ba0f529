# A lower `maximum_prefixes` spared a restarting neighbor

**Found by** a tester, a model, as a lead.

**Symptom.** A commit lowered the limit to 49 while the neighbor had 100 stale routes. All stayed, although the limit with stale routes is twice the setting.

**Cause.** The commit's check counted only routes that were not stale, and could end only an established session.

**Fix.** The check also compares all routes with twice the limit. Without a connection, the failure ends the restart and deletes the routes. `config diff` lists that reset.
The neighbor may reconnect at once, and gets the Cease if it still exceeds the limit.

**A crash before the commit applied** left the FIB entries until End-of-RIB or the deadline, because the successor dropped the paths but awaited the neighbor. It was found by reading, and reproduced
with one and with both processors killed. A successor now ends that restart as the commit would. Without exact paths it counts the neighbor's FIB entries, [if the limit has been lowered](backup-entries-exceed-prefix-limit.md). So does a commit during such a recovery.

**Tests.** `router/TestLowerPrefixLimitDuringRestart` and `router/TestCrashBeforeLowerPrefixLimit`.
