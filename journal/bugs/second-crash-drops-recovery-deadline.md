# A second crash dropped the recovery deadline of a neighbor that had left again

**Found by** a tester, a model. It was a regression from `standby-paths-in-both-modes.md`.

**Symptom.** With a grace period of 10 s, routes that had been stale since a crash stayed for 17 s, if their neighbor left at 7 s and another crash followed.

**Cause.** The successor cleared the recovery deadline of a restarting neighbor whose paths it had adopted, and assumed that the deadline of that restart came first.

**Fix.** It clears the recovery deadline only if the other one, with its possible extension, is not later.

**Tests.** `record/TestSecondCrashKeepsDeadlineOfOneFamily` and `record/TestSecondCrashKeepsDeadlineAfterReturn`.
