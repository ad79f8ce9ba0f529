# A dump of advertised routes omitted some during export commits

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** Complete dumps had 0 to 4,983 of 5,000 prefixes, while the neighbor held them all.

**Cause.** The query had no export rules for a route that was selected before a commit and published after it.

**Fix** (`25e7b9e`). A commit keeps the earlier export rules, and the query uses them. The tester's case fails on `ca1e037`, and already passed when it was taken up.

**Tests.** `rib.TestWalkAdvertisedOmitsNoRouteDuringCommits`. Black box: `TestAdvertisedDumpDuringCommits`.
