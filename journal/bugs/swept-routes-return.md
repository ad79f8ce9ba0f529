# Routes that had ended at a recovery deadline returned with the next takeover

**Found by** a tester, a model. It was a regression from `standby-paths-in-both-modes.md`.

**Symptom.** A neighbor left before its End-of-RIB of a takeover. The recovery deadline deleted its 1,000 routes, and the next crash or switchover installed and advertised all of them again.

**Cause.** The standby held a copy from before that sweep, and nothing replaced it while the neighbor's own restart ran. `Swept` in the directory does not tell whether a sweep preceded or followed the copy.

**Fix.** A copy lists the families that a takeover still awaited. If the directory shows a sweep of one of those, a successor keeps only the paths that the FIB confirms.
The absent neighbor is also copied again after the sweep.

**Rejected,** by reading. The new copy alone leaves a window, and does not reach a lagging standby. Publishing the family as down would cost the successor its F bit, although the neighbor still holds this router's routes.

**Cost.** A neighbor that has missed its own deadline and leaves during the same recovery has only its best paths after another takeover.

**Tests.** `record/TestSweptRoutesStayDeletedAfterCrash` and `record/TestSweptRoutesStayDeletedAfterSwitchover`. The tester's random `record/TestRandomDeadlines` failed before the fix, and passed three runs after it.
