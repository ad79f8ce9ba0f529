# A runbook changed the directory of a process that was still exiting

- **Found by** an independent tester, a model.
- **Symptom.** Right after a switchover, `rm -r` in the runbook for a disk failed with "Directory not empty".
- **Cause.** The runbook did not wait after `kill`, and the process saves its list of elections while it stops.
- **Fix.** Both runbooks wait for the lock on the `pid` file.
- **Cost.** Not measured.
- **Test.** `lost_processor_disks.txtar` in `test/commands` runs the steps with that wait. No test aims at the race.
