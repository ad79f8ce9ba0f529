# A commit in a recovery withheld routes whose UPDATE it had not changed

**Found by** an independent tester, a model, as a regression of `091f7b7`, which [closed a leak](resent-feed-leaks-under-new-export.md).

**Symptom.** Both processors die, and a feed resends. One commit raises that feed's local preference and makes a slow reader's export filter one prefix.
The reader was sent nothing of the feed until the full selection, and 4,400 to 5,700 of 20,000 unchanged routes were still stale at its deadline.

**Cause.** A route was withheld from every neighbor with a changed export if the commit changed any attribute, even one that the neighbor is not sent.

**Fix.** A withheld route is sent under the neighbor's earlier export if that export applied to the route's predecessor, from the same source, and gives both the same UPDATE.
The neighbor so gets only what the earlier config sent it.

**Rejected, by reasoning.** Sending a route to which the earlier and the new export give the same UPDATE: if the new import drops a community that both reject,
that sends a path which neither config may send. Ignoring only the local preference: an export can match on it, and internal neighbors are sent it.

**Cost.** One comparison for each withheld route and distinct earlier export, and a set update for each changed neighbor. Neither was measured.
A connected neighbor may be sent such a route again.

**Remaining.** By the code, a reconnecting neighbor with a changed export still gets a route only at the full selection if its source or its UPDATE has changed,
or if the route was already withheld when a later commit changed that export.

**Tests.** `rib.TestWithheldRouteWithUnchangedUpdateFollowsTheEarlierExport`. Black box: `TestChangedReceiverAfterResendMeetsDeadline`.

**The first version leaked** (`e0b9bff`). A model that tested it moved a community filter from the feed's import to the receiver's export, and let the feed add that community afterwards. The route counted as equivalent, although both configs filter it.
A route is now equivalent only if its two records differ in nothing but LOCAL_PREF, so other changes of the import wait for the full selection. That tester wrote the repair, and nobody else has attacked it. `router/TestFilteredPathAfterCommitInRecovery` failed 3 of 3 runs before.
By reading, a leak remains if the new import itself removes the filtered attribute.

**Measured cost** (before that repair). With 100,000 routes and 200 changed neighbors, such a commit takes 3.7 to 3.8 s to evaluate, instead of 0.4 to 0.9 s.
