# A restart discards the RPKI records that only one processor has

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** Records arrived while processor 0 was held. The router then restarted with both processors and without its cache, and had no records,
  although they were on the disk of processor 1. That happens whenever processor 0 wins the election.
- **Cause:** The election ignores `rpki-records`, and a standby replaces its records with the active processor's without comparing their age.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestRestartKeepsRPKIRecordsThatOneProcessorMissed`
