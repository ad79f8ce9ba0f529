# The card knows how a connection ended

**Problem.** The simulator's model permitted two wrong results without saying so. A neighbor that reconnected before the session had read
its Hard Reset, or its close without graceful restart, got its old routes back as stale ones. And a successor could send End-of-RIB a second time,
because the watermark that says so follows the marker.

**Decision** (`df3c15ab`). Both facts pass through the card, which outlives the processor and does not queue behind unread UPDATEs.

| Fact | Options | Choice |
| --- | --- | --- |
| How the neighbor ended the last connection | Read that connection's input to its end first, which takes as long as its backlog. Or ask the card, which already inspects the input. | The card. The session asks before it admits each new connection, so no path can skip the question. |
| Whether End-of-RIB was sent | Write the watermark before the marker, which loses the marker in a crash between them. Or let the card report the markers that it has accepted. | The card. The report is exact. |

The model now refuses both results. The first change also removed a missing End-of-RIB, which 2 of 33,000 seeds had shown.

## A neighbor whose paths a takeover has adopted

A connection was unprotected while an earlier takeover awaited its End-of-RIB, although the standby had all of its paths.
A neighbor that restarted during one failure was therefore reset by the next.

We considered treating every adopted neighbor as one that has restarted by itself. That sends End-of-RIB to the others before this neighbor's has arrived,
and deletes the routes of a helper that sets no F bit. Instead the first takeover stays as it was, and only a successor that continues the connection
turns the recovery deadline into the deadline of a restart. `router/TestAdoptedNeighborContinuesUntilEndOfRIB` and `TestAdoptedNeighborKeepsItsDeadline` test it.
