# lab check passed an aborted run

- **Found by:** an independent tester, a model.
- **Symptom:** After a failed step on two machines, `lab check` exited with 0.
- **Cause:** The record kept only the time of an abort, and nothing about a failed step on one machine.
- **Fix:** The manifest has the reason, and `lab check` fails with it.
- **Cost:** Not measured.
- **Tests:** `fleet/TestLabCheckOfAbortedRun`
