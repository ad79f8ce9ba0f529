# A commit in a recovery sent a resent feed under an export that no config combined with it

**Found by** an independent tester, a model. It was the cost of [an earlier fix](resent-feed-is-withheld-after-commit.md).

**Symptom.** Both processors die, and a feed resends. One commit lowers that feed's preference and opens the export to an observer. The observer
was sent its paths until the better feed had resent.

**Cause.** An entry whose source's import changes loses its pin and takes the best path known so far, which was exported like any other route.
So was the replacement of a resent path that the new import rejects.

**Fix.** Such an entry is marked *unpinned* until the full selection, or until its path is withdrawn or loses its port. The FIB and the neighbors with an unchanged export
get the best path known so far, as before. A neighbor whose export has changed is sent the route under its earlier rules if the commit has left the route as it was, and otherwise nothing.

**Rejected, by reasoning.** Keeping the pin would send the other neighbors a worse path although the better one is known.

**Cost.** A neighbor whose export has changed keeps its earlier route for such a prefix until the full selection. If it reconnects meanwhile, it gets
those prefixes only then, unless [their UPDATE is unchanged](withheld-route-has-unchanged-update.md).

**Tests.** `rib.TestChangedImportOfResentFeedIsWithheldFromChangedReceiver`, `rib.TestReplacementOfRejectedRouteIsWithheldFromChangedReceiver` and
`rib.TestUnpinnedRouteFollowsTheEarlierExportWhileUnchanged`. Black box: `TestImportCommitAfterResendLeaksNoInstalledPath` and `TestRejectedFeedLeaksNoWorsePath`.
