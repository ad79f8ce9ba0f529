# A processor that was replaced in a commit kept the deleted paths of a continued session

**Found by** a model that tested the core, at `f7a2331`. Release 0.4.0 resets that session instead. A commit was about to reset a neighbor when the active processor was paused.
The successor rightly continued the connection, because the commit had been rolled back, or the neighbor was below its new limit by then. After a later switchover to the first processor, the neighbor was established with no routes, and nothing brought them back.

**Cause.** A commit deletes the routes of a session in the tables first, and resets the session afterwards. A fenced session ignores that reset and still reports Established.
The demoted processor therefore offered its empty table for that connection, and the successor sent no copy. An eviction by a shared limit has the same order.

**Fix.** The tables remember that they have deleted a session's routes, until its next connection. A demoted processor does not keep such a session, so it is copied again.

**Cost.** One copy of that neighbor's table.

**Tests.** `record/TestSwitchbackAfterInterruptedReset` and `record/TestSwitchbackAfterInterruptedLimitReset`. Both failed on `f7a2331`, the first in 4 of the tester's 6 runs. The eviction has no test.
