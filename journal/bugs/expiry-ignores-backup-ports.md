# A card's expiry ignored backup ports

**Found by** independent testers, models.

**Symptom.** Without a processor, an expired path stayed in use as a backup port. Conversely, a prefix whose best path expired was deleted although its
backup was valid, also on a card that was only briefly cut off from the processor.

**Cause.** The sweep looked only at an entry's source.

**Fix.** The card knows each neighbor's port from its settings. A backup port ends at a deadline of any neighbor on it, or with the last neighbor. A valid one
replaces an expired path, as a stale entry of the port's neighbor. An entry has no bits for the source of its backup, so a backup with a third-party
next hop follows the deadline of the port's neighbor, not its own.

**Cost.** A deadline that spares resent routes still removes that neighbor as a backup, until a processor programs it again. Not measured.

**Tests.** `fib.TestExpiryEndsExactlyTheExpiredPaths`, `router/TestExpiredPathIsNoBackup`, `record/TestExpiryKeepsBackupPath`, `record/TestExpiryDuringCardCut`.
