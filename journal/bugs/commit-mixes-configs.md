# A commit sent routes that both configs forbid

**Found by** an independent tester, a model.

**Symptom.** One commit that tagged routes on import and filtered by the tag on export sent over 300,000 transit routes to a
peer. A newly originated, filtered prefix leaked too, and renumbering a tag withdrew every customer route.

**Cause.** Local routes, import rules and export rules changed one after another, and selection followed asynchronously. The
new export policy thus met best paths of the old import policy.

**Fix** (`3567717`). `RIB.Commit` replaces all rules under the selection lock and marks the affected prefixes as *outdated*. No
route of such a prefix is encoded. Its next selection uses only new rules, and its publication compares the old route under the old
export rules with the new route under the new ones. The routes of a removed neighbor go in the same step.

| Design, all but the last judged only on paper | Verdict |
| --- | --- |
| Suspend the export until selection has finished | Delays every withdrawal for the whole evaluation |
| Evaluate into a shadow table, and then switch | A standby that is behind would return routes to the old config at a takeover |
| Move each prefix at its next selection | Kept |

**Wrong guess.** A promotion first dropped the standby's pending comparisons, on the assumption that the watermark tells all. The
standby's set of advertised prefixes was then that of the old policy, which can lose a later withdrawal. The takeover simulation found
it at seed 22, and a first correction, of the postponed prefixes alone, did not help.

**Cost.** A commit that changes an export policy selects the whole table again. That was not measured.

**Open.** A recovery by graceful restart keeps each prefix's installed source, which the old config may have selected
(`TestRecoveryAfterCommitDoesNotLeak`). The cards would have to record that a commit is unfinished. That was not tried.

**Tests.** `rib.TestEveryUpdateFollowsFromOneConfig` judges each UPDATE of random commits, slow readers and takeovers. The other
cases are in `rib/commit_test.go`. Black box: `TestCommitDoesNotLeakTransitRoutes`, `TestCommitDoesNotLeakNewOriginatedRoute`,
`TestCommitDoesNotWithdrawUnchangedRoutes`.
