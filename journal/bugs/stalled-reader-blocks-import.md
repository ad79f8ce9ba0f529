# A stalled reader blocked another neighbor's import

**Found by** an independent tester, a model.

**Symptom.** A neighbor stopped reading while it held 3,500,000 leaked prefixes. After their withdrawal, another neighbor's table and its
withdrawals were not imported until the reader resumed.

**Cause.** A prefix keeps its ID until every neighbor has been sent the withdrawal, and import waits while a table has too many IDs.

**Fix.** IDs that only readers retain no longer count toward that limit. They have a limit of their own, of the same size. Import waits
only beyond that, and after 5 s the reader that is furthest behind loses its session.

**Cost.** A table can hold twice as many prefix IDs. The memory was not measured.

**Tests.** `rib.TestStalledReaderDelaysNoImportAndRetainsBoundedPrefixes`. Black box: `TestStalledReaderBlocksImport`.

## What the first fix missed

An independent tester, a model, paused a standby during its copy instead of a neighbor, and import waited for 24 s. A copy pins all prefix IDs,
and only its pins of attribute sets could be revoked.

An overfull table with unused IDs now revokes the pins of all copies. The cost is that the standby needs a new copy, even if it was only slow.
The pin of `CopyInstalled`, for a card, is still not revocable.
Tests: `rib.TestStalledCopyDelaysNoImport`, black box `TestPausedStandbyBlocksImport`.
