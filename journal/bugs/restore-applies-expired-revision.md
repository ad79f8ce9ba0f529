# A restore applied a revision that had been rolled back long before

**Found by** a model that tested the operator's tools, at `f7a2331`. A backup that is taken after a `--confirmed` commit holds that revision, and its automatic rollback is followed by no backup.
A later restore ran the unconfirmed config for 1 to 5 ms. That was enough to leak a feed of 2,000 routes, and to reset a session.

**Cause.** The restore committed the backup's snapshot, and left its expired deadline to the usual rollback.

**Fix.** If the deadline has passed, the restore commits the rollback instead. The history is the same.

**Cost.** None.

**Tests.** `router/TestRestoreAppliesNoExpiredRevision` and `router/TestRestoreLeaksNoRouteOfExpiredRevision`, which fail on `f7a2331`.
