# A restart discards the RPKI records that only one processor has

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** Records arrived while processor 0 was held. The router then restarted with both processors and without its cache, and had no records,
  although they were on the disk of processor 1. That happens whenever processor 0 wins the election.
- **Cause:** The election ignores `rpki-records`, and a standby replaces its records with the active processor's without comparing their age.
- **Fix:** Each response gives the records a higher generation, and a standby offers its records before it copies the active processor's. Those
  adopt newer ones, unless a cache has answered them already. That keeps a wrong clock from replacing fresh records.
- **Cost:** The file's header has a new field, which 00381d8b ignores. That build refuses the new fabric service, and the standby then goes on without it.
- **What remains:** Routes follow [the older records](takeover-reverts-rpki-records.md#open-a-processor-that-was-down) until the offer.
- **Tests:** `backbone/TestRestartKeepsRPKIRecordsThatOneProcessorMissed`, `router/TestReturningProcessorRestoresNewerRPKIRecords`,
  `rpki.TestNewerRecordsOfTheStandbyReplaceOnlyStoredOnes`
