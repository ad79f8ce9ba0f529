# A table transfer waited for the evaluation of a commit

**Found by** an independent tester, a model, who read `3567717`.

**Symptom.** A neighbor that restarted during a long evaluation had neither its table nor End-of-RIB within the grace period.

**Cause.** `3567717` announced no outdated prefix to any neighbor, on the wrong guess that an evaluation is always far shorter than a grace period.

**Fix.** A neighbor whose export rules and session settings predate every outdated route is sent those routes, which follow wholly from the old config.
Any other neighbor still waits, and so do all after a takeover in mid-commit. The cost was not measured.

**Tests.** `rib.TestTransferUnderUnchangedExportDoesNotWaitForEvaluation`. Black box: `TestNeighborRestartDuringEvaluation`.
