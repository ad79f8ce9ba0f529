# Two faults in the upgrade from 0.3.0

- **Found by** an independent tester, a model.
- **Symptoms.** A new supervisor killed all ten healthy processes of 0.3.0, 22 s after adopting them. Committing the correction that `config show` asked for gave "No changes", and the warning stayed.
- **Causes.** Those processes send no heartbeats. The corrected config has the same settings, since `maximum_prefixes: 0` runs as if omitted, and only settings were compared.
- **Fix.** Until a process has sent a heartbeat, any answer on its API port counts as one. A commit that removes all warnings lists that as a change.
- **Rejected.** Never killing a process without heartbeats would also spare one that was stuck before its adoption.
- **Cost.** Not measured.
- **Tests.** `TestProcessWithoutHeartbeatsIsKeptWhileItsAPIAnswers` in `internal/supervisor`, and `TestCorrectionOfAWarningCreatesARevision` in `internal/api`.
