# A backup failed when a processor changed its directory

- **Found by:** a full CI run, in which `router/TestBackupAfterCommit` met `switchovers.tmp`.
- **Symptom:** `cp -a` of the `redundancy` directory failed with "cannot stat", just after an election or during a commit.
- **Cause:** `cp` lists a directory and then opens each name. An election saved its record through a temporary file. A commit also has temporary files, renames the generation marker and removes old snapshots and texts.
- **Fix:** An election removes and replaces no name: `switchovers.copy` and then `switchovers` are overwritten in place. Every other change of a running processor holds a shared `flock` on the directory, and the runbook's backup takes the exclusive one. A hung backup delays each change by at most 2 s.
- **Rejected:** A temporary file in the parent directory, because `cp` also refuses a file that is replaced between its `stat` and its `open`. Later removal, because nothing shows when a copy without the lock has ended. Such a copy can therefore still fail during a commit, with an error. Only never removing a revision would prevent that.
- **Cost:** A second synchronous write for each election, outside the takeover. A commit waits for a running backup. Neither was measured.
- **Tests:** `router/TestBackupDuringElections` and `router/TestBackupDuringCommits`, which both fail at `cbe57c1`, `router/TestHungBackupDoesNotBlockCommit`, `router/TestBackupAfterCommit` without its wait for the election, and `redundancy.TestTornSwitchoverHistoryIsReadFromItsCopy`.
