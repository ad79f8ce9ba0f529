# A dump of advertised routes omitted some during export commits

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** Complete dumps had 0 to 4,983 of 5,000 prefixes, while the neighbor held them all.

**Cause.** The query had no export rules for a route that was selected before a commit and published after it.

**Fix** (`25e7b9e`). A commit keeps the earlier export rules, and the query uses them. The tester's case fails on `ca1e037`, and already passed when it was taken up.

**After a takeover** in an evaluation, another tester (a model) got incomplete dumps in a random test. A successor cannot tell what a neighbor holds of those
prefixes, and now refuses the dump. A first version refused it only for continued connections, and a restarted neighbor's dump lacked 6,747 prefixes.

**After the loss of both processors,** a dump omitted the unresolved routes, which the neighbor retains. No process has their attributes, so the dump of such a neighbor is refused
while an entry of another source is unresolved or unpublished. The cost is that it is unavailable for that time. One run of the random test with `DUMPS=1` had no incomplete dump of advertised routes. It failed for [other reasons](../open-leads.md).

**Tests.** `rib.TestWalkAdvertisedOmitsNoRouteDuringCommits` and `rib.TestAdvertisementsAreUnknownWhileRetainedRoutesAreUnresolved`. Black box: `TestAdvertisedDumpDuringCommits`
and `TestAdvertisedDumpListsUnresolvedRoute`.
