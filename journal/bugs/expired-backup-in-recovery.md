# An expired path stayed a backup port during a recovery

**Found by** a model that read the code.

**Symptom.** While a successor without tables awaited one neighbor, another's deadline passed. 1,000 entries kept that neighbor's port as their backup.

**Cause.** An entry from the cards keeps its backup port until the full selection, since the path behind it may not have been resent. The
cards hide an expired backup only until the processor clears the deadline.

**Fix.** A sweep at a deadline or a flush during a recovery removes the neighbor's port from those entries for which it has no path.

**Cost.** One pass over the table for each such sweep. Not measured.

**Test.** `record/TestExpiredBackupInRecovery`.
