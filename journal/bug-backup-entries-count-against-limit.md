# Backup entries count against another neighbor's lowered prefix limit

**Found by** an independent tester, a model, as a remainder of `be0d899` and a regression of `3bce703`. **It is open, and no further fix has been built.**

**Symptom.** A peer with 5 routes is the next hop of a reflector's backup paths. After two losses of both processors, a commit lowers its limit from 10 to 9, and it is reset.

**Cause.** A recovery attributes an entry on a backup port to that port's neighbor. The next recovery loads it as that neighbor's own.

**Why `3bce703` stays.** Without it, one crash lets a neighbor keep routes beyond a committed limit.

**Test**, as an expected failure: `TestReloadedBackupEntriesExceedNoLowerPrefixLimit`.
