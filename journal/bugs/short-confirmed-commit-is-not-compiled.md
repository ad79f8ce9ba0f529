# A crash just after a short confirmed commit stopped routing for 4 s

**Found by** an independent tester, a model, with `--confirmed 10s` and a prefix list of 1M ranges.

**Symptom.** The sessions continued, but a withdrawal took 4 s.

**Cause.** The standby got only a tenth of the confirmation's time to [compile the commit](takeover-after-commit.md), because the deadline is part of the snapshot that it fetches.

**Fix.** The active processor first sends the text alone, waits for the standby to compile it, and then chooses the deadline. Both waits together are at most the 10 s of any other commit.
That text only fills the standby's cache, so a failure of the transfer changes no outcome.

**Remainder,** by reading. A commit that replaces an unconfirmed one must precede its rollback, and waits for at most a tenth of the time until then.

**Cost.** Such a commit takes as long as one without `--confirmed`, and sends its text twice. The fabric has one more service.

**Tests.** `redundancy.TestStandbyPreparesAConfirmedCommitBeforeItsTimeoutRuns` and `router/TestCrashAfterShortConfirmedCommit`.
