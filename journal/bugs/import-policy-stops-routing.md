# A commit of an import policy stopped selection and ended both processors

**Found by** an independent tester, a model.

**Symptom.** With 60 full feeds, one new entry in a prefix list stopped selection until the watchdog ended both processors. A
takeover during a cheaper evaluation closed every protected session.

**Cause.** The commit evaluated each neighbor's whole table under a lock that selection needs. The standby did the same inside its
replication stream, for which a takeover waits.

**Fix** (`3567717`). A commit evaluates nothing. Selection evaluates the paths of an [outdated prefix](commit-mixes-configs.md) when
it reaches that prefix: at once for a route change, and otherwise in background steps of 20 ms. A later commit only replaces the rules,
so there is nothing to cancel. A promotion leaves the prefixes that its predecessor had already moved to those steps. A new port, which
changes the rules for third-party next hops, takes the same path.

Export policies had the same fault. A batch now ends after 50 ms, and the publisher's search for unchanged routes after 500 ms.

**Cost.** An event that changes many prefixes during an evaluation, such as the loss of the best feed, must evaluate them first. That
was not measured. A single change took at most 201 ms with 300 terms at 60 x 1M on 4 CPUs, in one run.

For that reason the routes of a lost feed [outlived their deadline](expiry-waits-for-evaluation.md).

**Tests.** `rib.TestChangesAndPromotionDoNotWaitForEvaluation`, `rib.TestPortFailureDoesNotWaitForEvaluation`,
`rib.TestExpensiveExportPolicyEndsBatchEarly`. Black box: `TestImportPolicyCommitKeepsRouting`, `TestImportPolicyCommitStallsSelection`,
`TestCrashDuringImportPolicyCommit`.
