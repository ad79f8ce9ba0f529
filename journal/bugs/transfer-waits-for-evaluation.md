# A table transfer waited for the evaluation of a commit

**Found by** an independent tester, a model, who read `3567717`.

**Symptom.** A neighbor that restarted during a long evaluation had neither its table nor End-of-RIB within the grace period.

**Cause.** `3567717` announced no outdated prefix to any neighbor, on the wrong guess that an evaluation is always far shorter than a grace period.

**Fix.** A neighbor whose export rules and session settings predate every outdated route is sent those routes, which follow wholly from the old config.
Any other neighbor still waits, and so do all after a takeover in mid-commit. The cost was not measured.

**Tests.** `rib.TestTransferUnderUnchangedExportDoesNotWaitForEvaluation`. Black box: `TestNeighborRestartDuringEvaluation`.

## What the first fix left

A neighbor whose export the commit had changed got 27,008 of 100,000 routes within its grace period, and no End-of-RIB.
Each outdated route is now [sent under the export rules of its own config](expiry-waits-for-evaluation.md), also after a takeover.
Rules that the commit has changed are used only from 0.5 s after it, so that a quick evaluation sends nothing twice. End-of-RIB no longer
waits for the comparison with the new rules.

**Still waiting.** A session that the commit adds or resets has no routes in the old config, so its table needs the evaluation.
After a takeover, so do the prefixes that only the predecessor had moved. They are selected first.
No fix has been tried. `router/TestAddedSessionDuringEvaluation` is the expected failure.

**Tests.** `rib.TestTransferUnderChangedExportDoesNotWaitForEvaluation`. Black box: `TestChangedExportDuringEvaluation`.
