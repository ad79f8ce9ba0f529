# A commit restored a password that had just been rolled back

- **Found by** an independent tester, a model.
- **Symptom.** A wrong password was committed with `--confirmed`. A commit with `<redacted>` that overlapped the automatic rollback stored the wrong password again, and listed no session reset.
- **Cause.** The API takes redacted passwords and the diff from the committed revision, under a mutex that excludes other requests. The rollback is no request, and came between the plan and its commit.
- **Fix.** A request names the revision that it was planned against, and the store refuses it on any other. The API then plans again, so the client sees a commit that follows the rollback. This also covers an earlier commit with an unknown outcome that takes effect late.
- **Rejected.** Setting `ExpectedRevision` to the planned revision: that field also permits replacing a revision that awaits confirmation.
- **Cost.** Not measured. A commit that overlaps a rollback is planned twice.
- **Test.** `TestCommitIsPlannedAgainAfterARollback` in `internal/processor` puts the rollback between the plan and the commit.
