# Restored ports waited for the end of a recovery

**Found by** an independent tester, a model, as a regression of `916ac7d`.

**Symptom.** An automatic rollback restored 600 ports during a recovery that waited for an absent neighbor. A feed's port stayed absent for 114 s,
although the removed ports had no routes.

**Cause.** [Removed IDs](port-id-reuse.md) were released only all together, once every entry had been selected, which a recovery defers.

**Fix.** While ports or neighbors wait during a recovery, the processor lets the tables evaluate the config, and then assigns the removed IDs that no FIB entry names.
An ID that a retained entry still names stays reserved.

**Cost.** One walk of the FIB a second in that state. Not measured.

**Tests.** `router/TestRollbackOfPortReplacementInRecovery` and `processor.TestRemovedIDsAreReservedWhileAnEntryNamesThem`.
