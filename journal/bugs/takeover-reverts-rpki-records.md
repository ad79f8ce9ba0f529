# A takeover returned to older RPKI records

**Found by** two models that tested 00381d8b.

**Symptom.** The standby paused for 0.6 s while a new record made routes invalid. The router withdrew them and reported `ready`. The successor of a crash
or a switchover announced them again, and kept them while the cache was down.

**Cause.** New records waited 500 ms for the standby, which is less than the 1 s for which a paused standby stays electable. Readiness ignored the records.

**Invariant.** The router is ready only while the standby has the records that the routes follow.

| Option | Verdict |
| --- | --- |
| Wait for the standby without a limit | Not built. One half-open connection would stop all changes, and the expiry of records too. |
| Wait while the standby is reachable | Not built. It needs a limit for that connection anyway, so it is two conditions instead of one. |
| Keep 500 ms, and only report `ready` as false | Not built. A single crash after a short pause would still revert the records. |
| **Wait 5 s, and report `ready` as false while the standby lacks the records** | Chosen. The 5 s already bounded the first copy. |

The connection for the records now also ends when another process has replaced the standby, since a machine that loses power closes no socket.

**Cost.** Beside a stopped standby the first change of records takes 5 s instead of 0.5 s. A dead one delays nothing.

**Tests.** `router/TestSwitchoverRevertsRPKIRecords`, `router/TestTakeoverRestoresInvalidRoute`, `rpki.TestStandbyIsReadyOnlyWithTheRecordsOfTheRoutes` and the
simulator's event `change-rpki-records`. The first two stop the standby until the routes are withdrawn, which now takes 5 s. The third checks both sides of that limit.
With the 500 ms restored and readiness ignoring the records, 11 of 600 seeds of that event fail.

## Open: a processor that was down

A processor that was down during a change starts with the records of its disk. If the other one dies before it has copied the newer ones, it announces the
routes that those make invalid until a cache answers or the other processor returns. A model that read 00381d8b suspected this, and
`router/TestProcessorWithOlderRPKIRecordsAnnouncesNoInvalidRoute` shows it as an expected failure.

The returning processor now [offers its newer records](restart-prefers-older-rpki-records.md), which ends the leak but does not prevent it. Preventing it needs a version
of the records on the cards, so that a successor knows that its own are older and announces nothing new meanwhile. That has not been tried.
