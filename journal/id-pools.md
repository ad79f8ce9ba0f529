# Every bounded pool of IDs

**Problem.** Models that tested 00381d8b found four pools that failed at their limit, each in its own way: a panic, blocked imports, and two
that never retried. Each limit had been chosen as "more than anyone needs", and no test had gone past it and back.

**Rule.** A full pool never panics and never blocks another neighbor. It reclaims on demand, degrades only the routes that do not fit,
says so, and retries them when there is room.

One allocator for all pools was considered and not built. They differ in who may still hold an ID (a lookup, a packet between cards, a
stream, a station), and that decides when reuse is safe.

The list comes from reading each `Max` and `Capacity` constant and each `panic` of the processor and the cards. Tests marked R run a router.

| Pool | Limit | At the limit | Tests |
| --- | --- | --- | --- |
| Distinct wide entries of a FIB | 2^26 | Not reachable: a RIB has at most 2^25 prefixes | `TestTableHoldsADistinctWideEntryForEachRoute`, R `TestNextHopCombinationsCrashProcessors`. Both pass 2^21, the earlier limit. |
| Prefix IDs, with a path | 5M to 14.7M a family | The neighbor that has added the most is reset | `TestLeaksThatFillTheTableTogetherResetOnlyOffenders` |
| Prefix IDs, withdrawn and unsent | As many again | The slowest reader is reset after 5 s | `TestStalledReaderDelaysNoImportAndReferencesBoundedPrefixes` |
| Prefix IDs, pinned by a copy | What the first limit leaves | The copy fails and starts again | `TestUnreadCopyOfInstalledEntriesDelaysNoImport` |
| Prefix IDs, unreported to a BMP station | The same, and at least 1/32 | The station gets that neighbor again, and a log line says so | `TestStalledMonitorDelaysNoImport`, R `TestSlowStationBlocksImport`, R `TestWithdrawnPrefixesBlockImportWithStation` |
| Prefix IDs for local, IS-IS and default routes | The last 2^19, less what running imports overshoot | Import stops short of them | `TestLimitsLeavePrefixIDsForLocalRoutes`, which checks only the arithmetic |
| Attribute sets of a neighbor | 2^24 - 1, or its bytes | That neighbor is reset | `TestMaximumAttributeBytesCountsOnlyLiveSets`, R `TestSharedAttributeLimit`. Both drive the bytes. |
| Loc-RIB records | 1.5 GiB | The largest source is reset, and the prefixes are selected again | `TestLargestSourceOfBestPathBytesIsReset` |
| Classes of a neighbor | 256 | Further paths are evaluated at each selection | `TestSelectionWithMoreClassesThanFitTheTable` |
| Attached next hops in use | 4,096 a neighbor and family, 20,000 in all | The largest user is reset | `TestAttachedNextHopsAreLimitedAndFreed` |
| Attached next hops, with the unused ones | 24,575 | A path is rejected until two collections, 100 ms apart, have freed IDs. It is then evaluated again, and logged. | `TestPathGetsItsAttachedNextHopOnceOneIsFree`, R `TestReplacedClientsOfARouteServerCostNoRoute` |
| Multipath sets | 8,192 | A prefix has only a backup, is logged, and is selected again once a set is free | `TestPrefixGetsItsMultipathSetOnceOneIsFree`, R `TestMultipathSetsAreReassigned`, R `TestMultipathAfterConcurrentTransfers` |
| Stream IDs of dynamic next hops | 32,767 | Not reachable: each belongs to one local ID | |
| IS-IS destinations | 31,744 | Host routes displace others, the omitted ones are logged, and withdrawn ones yield their IDs | `TestNewDestinationGetsAnIDDuringAndAfterALeak`, R `TestNewLoopbackIsRoutedAfterALeakIntoISIS` |
| IS-IS database | 16 MiB | LSPs are discarded, and the overload bit is set | `TestFullDatabaseDropsLSPsAndSetsOverload` |
| Sequence numbers of an own LSP | 2^32 - 1 | It is purged, and starts at 1 | `TestExhaustedSequenceRestartsAfterThePurgeIsGone` |
| Port and source IDs | 1,022 and 2,046, for a config of at most 1,000 and 2,000 | New ones wait until no entry names the removed ones | `TestNewPortsWaitForIDsAndRenamedPortsKeepTheirs`, R `TestPortReplacementWithFewFreeIDs` |

The rows without an R have not been driven past their limit on a running router for this list.

## Two suspicions from reading

- Reclamation could give the ID of a late card's suspect prefix to another prefix, which was then frozen in its stead. That was real, and
  `TestSuspectPrefixKeepsItsID` shows it. Suspect prefixes now keep their IDs.
- The default route drops the error of a full table. That error needs all 2^24 IDs, and the limits stop import 2^19 short of them.
  The comment blamed the wrong mechanism, and a test now guards the reserve.
