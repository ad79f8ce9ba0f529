# A slow standby makes a neighbor miss its graceful restart

**Found by** a model that tested 3eb33345.

**Symptom.** The standby gets about 1.5% of a CPU. A neighbor restarts and resends 1M routes at once, which normally takes 1.3 s. The healthy active processor
reads them at the standby's pace, the grace period of 10 s expires, and 50,000 unchanged routes are withdrawn. `ready` stays true. A grace period of 20 s expired too.
With 120 s, 14 such tables took over 74 s, and met the deadline.

**Cause.** `Log.getBackpressureTimeout` bounds each wait for the standby, but not their sum, and ignores the neighbor's deadline. The standby's reports of progress renew the wait.

**Invariant.** The protection of a session never costs a neighbor its stale routes.

**Fix.** A neighbor's input waits for no standby in the last half grace period before its deadline. Limiting the long wait to copies again, as in 00381d8b,
was not built: a restart during a slow copy would still miss its deadline, and commits would overflow the backlog again.

**Cost.** Such a session can become unprotected until the standby has copied its paths. The deadline is read only when an import is about to wait.

**What remains.** A neighbor without stale routes is still read at the pace of a slow standby, for up to 15 s at a time.

**Tests.** `router/TestSlowStandbyExpiresRestartingNeighbor`.
