# A short stall elects a standby that has just restarted

**Found by** a model that tested 00381d8b.

**Symptom.** The standby was killed and respawned, and 100 ms later the active processor paused for 200 ms. The new standby, which had no tables, took over, and every session was closed.

**Cause.** The active processor announces a short silence timeout only while a takeover would be hitless, but checked that only at each heartbeat. A new standby could join
between two checks, and took the announcement for its predecessor as its own.

**Fix.** The announcement ends with the link to the standby, in the same step of the node, so no message to the next process has it. The usual check renews it once that process has the tables.
To check all of readiness at every step was the other option. It takes locks of the routing code, which the node's mutex must not wait for.

**Cost.** One comparison in each step of the node. After a mere reconnection of the standby, a stopped processor is detected after 1 s until the next check, at most 250 ms later.

**Test.** `record/TestShortPauseAfterStandbyRestart` failed 2 of 2 runs before, in rounds 2 and 3, and passed all 15 rounds of 2 runs after.
