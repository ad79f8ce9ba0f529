# A late replacement started the neighbors' restart timers late

**Found by** an independent tester, a model, in [an earlier fix](starved-successor-loses-connections.md).

**Symptom.** The cards kept the connections for a stopped standby. A replacement without tables closed them 5 s later, and died. The neighbors
kept the routes for that long past the deadline.

**Cause.** A neighbor's timer starts at the close, and nothing can shorten it afterwards.

**Fix.** The card remembers the deadline of a connection that it resets late. If no session has replaced it by then, the card takes the neighbor's
waiting connection or dials, completes a handshake without the F bit and sends a Cease. It retries until the neighbor's own timer has expired.

**Rejected.** A Cease instead of the late close passes the first version of the test, which only measured when the connection ended. But it withdraws
every route although a healthy processor has started before the deadline. That test's neighbor neither dialed nor listened, so no router could
both restart its session and reach it at the deadline. The new test checks both ends of the promise: routes until the deadline, and none 2 s later.

**What remains.** A neighbor that neither listens nor has dialed by the deadline loses the routes when it dials, or by its own timer.

**Cost.** The neighbor sees one short session at the deadline.

**A race in the test.** At `bc58da1`, the listening neighbor had no routes before the deadline in 2 of 4 runs. We first suspected the revocation and a dial of the dying
replacement. One of 59 further runs failed, and its neighbor had no routes at the crash either. That came 92 ms after the sessions had opened, within the publication interval of 100 ms.
The test now waits for the routes before the crash, and checks the same as before.

**Tests.** `router/TestLateCloseByReplacement` and `router/TestLateCloseOfListeningNeighbor`.
