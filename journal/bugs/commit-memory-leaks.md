# Commits leaked patterns and originators

**Found by** an independent tester, a model.

**Symptom.** Twenty export policy commits grew a processor from 119 to 1,639 MiB. Each removal of a neighbor that had sent ORIGINATOR_ID
leaked 128 KiB.

**Cause.** Each config compiled its own patterns, and an update group kept those of the commit that had last changed its policy. The last
compaction of a removed neighbor cloned its array of originators, which nothing released.

**Fix** (`b0d73e4`). A config shares the patterns of the previous one. A compaction that leaves no attribute set keeps no originators.

**Cost.** Not measured.

**Tests.** `policy.TestConsecutiveLibrariesShareTheirPatterns`, `rib.TestRemovedNeighborFreesItsOriginators`. Black box:
`TestPatternMemoryIsBoundedAcrossCommits`, `TestNeighborCycles`.
