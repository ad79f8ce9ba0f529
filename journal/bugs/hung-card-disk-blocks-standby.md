# One hung card disk kept a replaced standby from starting

- **Found by:** a model that tested 00381d8b.
- **Symptom:** On three machines, a standby whose directory had been emptied never started while the disk of one card hung.
- **Cause:** The cards' supervisor waited 5 s for that disk before each report, and the standby's supervisor waited 1 s for the report.
- **Fix:** A report waits 500 ms for the rest once most of the machine's disks have answered, and names those that have not. The asker waits as long as a report can take.
- **Option:** The longer wait alone would delay each such start by 5 s.
- **Cost:** None known.
- **Test:** `router/TestStandbyDiskReplacementBesideHungCardDisk`.
