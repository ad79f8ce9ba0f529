# Tests of the faults of release 0.3.0

**Problem.** Most fixes for the faults of 0.3.0 were written together with their tests, so nobody had seen those tests fail.
The packages have moved since, and few of the tests compile against 0.3.0.

**Method.** We undid each fix with a small edit through `go test -overlay`, and ran its test once. An edit imitates the fault and is
not the old code. The table gives the edit under which the test failed, or says that it ran **on 0.3.0** itself. **New** marks a test that was written or strengthened
because the existing ones that we ran passed without the fix. Go tests lack their prefix `Test`, and `*.txtar` is in `test/commands`.

| Fault | Test | Seen to fail when |
| --- | --- | --- |
| A1 Damaged config files | `LostObsoleteTextCostsOnlyThatRevision`, `DamagedFilesAreRepairedWhileRunning`, `StartDeletesNothingThatItCannotRead` | Every old text is required; nothing repairs; a start deletes an unreadable file |
| A2 Withdrawal at the last End-of-RIB | `HeldWithdrawalWaitsForTheFullSelection`, `rib.SimulatedTakeovers` | The release does not wait for selection |
| A3 Failed read-back | `FailedReadBackIsRetriedOnLateCards`, **new** `BrokenReadOfTheFurthestCardIsRepeated` | No retry; before the fix [below](#a-broken-read-of-the-furthest-card) |
| A4 Renewed hold | `NoNeighborRenewsTheHoldWithoutProgress` | One route, or a reconnection, is progress |
| A5, A6 No default limits | `EmptyAndTruncatedValuesAreRefused` | Either default is removed |
| A5, A6 A healthy neighbor pays | `LeaksThatFillTheTableTogetherResetOnlyOffenders`, `LargestUserOfAttributeBytesIsReset` | Another neighbor is reset; the second also without the check |
| A5 The offender's routes stay | `MaximumPrefixesHoldsSessionIdleUntilCleared`, **new** `SessionOverASharedLimitLosesItsRoutesAndStaysDown` | The reset is graceful |
| A5 Memory is not returned | **New** `MemoryOfLargeBestPathsReturns`, `TrimReturnsFreeBlocksBesideDiscardedOnes`, `IdleReplicaReleasesTheMemoryOfRemovedRoutes` | The RIB never calls `Trim`; only whole huge pages return; a card never releases its heap ([below](#memory-after-a-leak)) |
| A7 Empty values | `DoubtfulConditionsAreRefusedAndFailClosed`, `EmptyAndTruncatedValuesAreRefused` | They are ignored |
| A8 Empty AS_PATH | `FirstASIsEnforcedByDefault`, `EnforceFirstAS` | The default is off; an empty path is exempt |
| A9 Expensive patterns | `PatternsBeyondTheBudgetAreRefused` | No budget |
| A10 Repeated restores | `NoRestoreInstallsAnExpiredRouteAgain` | A restore ignores the deadline |
| A11 Busy host | `long/busy-host` | **On 0.3.0**, which withdrew 14.7M routes and lost 36 probes. The current build, run next on the same CPUs, withdrew and lost none. |
| A12 SIGSTOP before a deadline | **New** audit scenario `pause-before-expiry` | Before the fix below |
| A12 Old attributes after a helper's crash | **New** `expiry-crash-before-export` | Before the fix below |
| A12 Refreshed routes dropped early | `expiry-spares-refreshed-routes` | No stale marks at the reconnection |
| A12 Over 65,536 replacements | `LateSessionGetsEveryRepairBeforeTheTable` | Repairs are bulk |
| A12 Slow core | `long/mass-link-failure` | **On 0.3.0**, with the core slowed by 60%. **Not fixed:** the current build does worse ([below](#a-slow-core)). |
| A13, A14 Closed or full log pipe | `broken_log.txtar` | SIGPIPE is not ignored; the log is synchronous |
| A15 Token sent to any listener | `ListenerWithoutTheTokenLearnsNothingAndIsRejected`, `ClientSendsNoTokenToAnUnverifiedListener` | The hello has the token; no proof is checked; plain HTTP |
| A16 One disk stops all restarts | `EachProcessStartsWhateverTheLogFilesDo` | One lock covers the disk access; the log file is required |
| A17 Canceled or delayed rollback | `OnlyAnIntendedRequestCancelsTheRollback` | Any commit confirms; only the wall clock counts |
| A18 Two copies, orphaned card | `state_directory.txtar`, `supervisor.txtar` | No claim on the endpoints; adoption only by directory |
| A19 Package | `OnlyAPurgeRemovesTheSecrets`, **new** `NeedrestartLeavesOnlyTheRouterRunning` | `postrm` is empty; with the package manifest of 0.3.0 |
| A20 Edited startup config | `state_directory.txtar`, `supervisor.txtar` | The variable is ignored; other chassis settings are an error |
| A21 Idle neighbors wait 10 s | `ChurnDoesNotExtendIdleTimeout` | The timeout is 10 s |
| B1 BFD failure forgotten | `BFDFailureWithoutCBitCountsWhenTheRestartEnds` | It stays tolerated |
| B2 BFD, port and session disagree | `NewestConnectionWaitsUntilTheLinkIsUp`, `FailureWithoutCBitTakesThePortDownWithItsSession` | Either side ignores the other |
| B3 One BFD session | `EachFamilyHasItsOwnBFDSession` | No IPv6 session |
| B4 Third-party next hop | `ThirdPartyNextHopFollowsThePorts` | eBGP may not use one |
| B5 Restart Time | `RestartTimeBoundsOnlyTheReconnection` | A reconnection extends nothing |
| B6 TTL on a shared listener | `TTLSecurityOnASharedListener` | No socket filter |
| B7 Lost NOTIFICATION | `NotificationOvertakesQueuedOutputAtAMessageBoundary` | Its write times out. It passes if the running write is merely not interrupted. |
| B8 Stopped card | `StoppedCardSendsTheShutdownNotification`, **new** `FBitIsClearAfterThePortWasDown` | No Cease; the F bit stays |
| B9 Withdrawal before a fatal UPDATE | `MessagesBeforeAFatalOneAreApplied` | The batch is dropped |
| B10 Send hold time | `KernelEnforcesTheSendHoldTime` | It is 1,440 s |
| B11 BFD flood | `FloodDoesNotDisplaceThePacketsOfASession` | The socket accepts every source |
| B12 Martians | `MartianAddressesAreDroppedAndCounted`, `MartianRoutesAreRejected` | No check |
| B13 AS_SET | `RouterTreatsASSetsAsWithdrawn` | No check |
| B14 Link-local next hops | `LinkLocalNextHop`, `LinkLocalAddressIsSentInBothFields`, **new** `LinkLocalNextHopIsUsableOnAPortWithAGlobalPeer` | It is not read, sent or resolved |
| B14 Dropped zone | `ZonesMoveToTheTransports`, `LinkLocalSession`, `LinkLocalPortSurvivesTheReplacementOfItsInterface` | The config does not pass it on; a UDP socket ignores it, and `bind` fails |
| B15 Hidden flap | `TakeoverIsOneFlapForANeighborWithoutGracefulRestart`, `forced_switchover.txtar` | It is not counted; not recorded |
| B16 No synchronized card | `WaitInstalledWaitsWhileNoCardIsSynchronized` | No wait |
| B17 Blocked close, late stale marks | `CloseEndsAWaitingImport`, **new** `StaleMarksAreNotPublishedAfterTheSweep` | The wait ignores the close; marks are unconditional |
| B18 Reused port ID, wrong card | `AssignIDsKeepsKnownIDsAndReusesARemovedOneLast`, **new** `OnlyTheNeighborsOwnCardMayRelayForIt` | It is reused first; no check |
| B19 Changed token | `supervisor.txtar` | No comparison |
| B20, B26 BIRD's mask, leading `!` | `DoubtfulConditionsAreRefusedAndFailClosed` | Either check is removed |
| B21 Lost backup port | `InstalledBackupForwardsUntilItsNeighborResends` | It is not used; not kept |
| B22 Late BFD Down | `BFDOfARestartingNeighborHasTimeToComeUp` | No tolerance |
| B23 Absent peers | `AbsentNeighborsDoNotBlockTheSendsOfASession` | One sending socket |
| B24 Link down without BFD | `PortWithoutBFDFollowsItsLink`, `HostPortFollowsItsDevice` | Link state is ignored |
| B25 Too many MD5 keys | `OnlyTheKeysBeyondTheKernelsLimitFail` | One key fails the listener |
| C Late FIB, repeated table, lost path or backup, early withdrawal | `broken/p3-late-fib`, `advertisements-repeated-table`, `p3-lost-standby-path`, `p3-no-backup`, `p2-early-withdrawal` | **On 0.3.0**, whose checker found no violation ([below](#the-broken-routers-and-the-old-checker)) |
| C Constant sample of attributes | **New** `AttributeSampleDiffersByNeighborAndSeed` | The offset is 0 |
| C Missing record, prober's stall | `MissingMachineIsAViolation`, `ViolationsInATakeover` | Either is accepted |
| C Unrelated outage | `OutageOfAnotherRouterExplainsNoExpiry`, `broken/p2-unrelated-outage` | Every router is a cause. Only the scenario fails, also **on 0.3.0**. |
| C Delayed respawn | **New** `OnlyAKillWithADurationHoldsBackTheRespawn` | Every kill holds the process |
| C Tests that cannot fail | `RouteIsAdvertisedAfterCardsHoldIt`, `SessionFollowsEachReportOfItsFamily`, `ElevatedThreadIsRealTimeAndPinned`, **new** `SweepDoesNotWaitForTheOtherFamily`, `processor.SimulatedTakeovers` | Sequence 0; no `SetLink`; empty `SetElevated`; no sweep; no `takeover.run` |
| C DSCP, ECN, source port | `SegmentsAreNetworkControl`, `StandardPortFollowsRFC5881`, `TunnelHeaderCarriesDSCPAndECN`, `SourcePortVariesByFlowTowardTheStandardPort` | Class 0; one port |
| C Log, AdminDown | `MalformedUpdatesAreLoggedAtALimitedRate`, `AdminDownSurvivesTheLossOfItsFirstPacket` | No line; no repetition |
| C AS4_PATH, long path, ROUTE-REFRESH, NOTIFICATION data | Four tests in `bgp/conformance_test.go`, **new** `StateMachineErrorNamesTheUnexpectedMessage` | Each old behavior |
| C API | `IdleConnectionsDoNotBlockRequests`, `ConfigWithTooManyEntriesIsRefusedBeforeItIsParsed` | No eviction; no count |
| C Passwords | `RedactFindsEverySpellingOfAPassword` (**new** for an aliased value), `ErrorsSayWhatToWriteAndHideSecrets`, `CompareNamesChangesAndResets` | Each of five checks is removed |
| C Late End-of-RIB | `EndOfRIBPrecedesTheTimersOfTheOtherNeighbors` | No margin |
| D1 Half-open FIB stream | `HalfOpenStreamIsReplacedAndCatchesUpWithoutARestore`, `Availability` | No timeout on either side |
| D2 Slow read-back | `SlowCardDoesNotDelayTheReadBack` | No second card is read |
| D3, D4 Incapable processor | `SimulatedProcessorThatServesMoreIsActive` | Descriptors are ignored; it never resigns |
| D4 False `ready` | `SwitchoverThatWouldNotBeHitlessIsRefused`, `supervisor.txtar` | Only synchronization counts; the supervisor does not |
| D5 Hung fsync | `RollbackOvertakesACommitWhoseWriteHangs` | The commit ignores the deadline |
| D6 UDP cut | `SilentPathIsFoundByItsTrafficAndHeals` | Traffic starts no probe |
| D7 Policy change | `PolicyChangeCancelsTheRunningTransfer`, `PolicyChangeSendsOnlyDifferences`, `ChangeThatExportRemovesIsNotSent` | The queue stays; either comparison is removed |
| D8 Urgent byte | `UrgentByteDoesNotStallTheConnection` | **On 0.3.0**: nothing after the urgent byte arrived in 10 s. Without that byte the test passed there. |
| D9 Lost priority | `LoopHasRealTimePriorityInEveryBuild` with `-tags nodetach` | Only a detached thread has it |

## The broken routers and the old checker

We added the failpoints to the source of 0.3.0, and ran six scenarios without the steps, keys and measurements that it lacks. Its standby holds no paths, so
the successor dropped one neighbor's UPDATEs instead. All six failed, because the checker reported every promise as held.

| Scenario | Evidence that the old router was broken |
| --- | --- |
| `p3-late-fib` | A card was 16 batches behind 5 s after the kill. The checker reported convergence 0.07 s after End-of-RIB. |
| `p2-early-withdrawal`, `p2-unrelated-outage` | The current checker finds P2 violated in the same records, in the first with 616 withdrawn routes. |
| `advertisements-repeated-table`, `p3-lost-standby-path`, `p3-no-backup` | None but the edit. The current checker finds nothing in the old records, which lack that data. |

The other broken routers need nonstop routing, or existed in 0.3.0.

## A slow core

[slow-core.md](slow-core.md) has this fault.

## Three slow cards

A successor started to read a further card after 1, 2 and 4 s. In `stuck-slow-card` the fast card is usually the furthest, and so the first. When all four had the same position,
the read-back took 7 s and the scenario failed. The intervals now halve, so every card is tried within 2 s. The cost is a bounded number of wasted reads on a starved machine:
64 in the twelve takeovers of `long/takeover-wave` with graceful restart, which passed.

## A broken read of the furthest card

If a successor lost its connection to the card that had got furthest, it read the next card. That took installed routes from the first. With a mirror, it
gave up and restarted every session. It now tries the furthest position again for 1 s, the time after which a card counts as slow anyway.

## A helper that crashes after an expiry

The manual listed replaced routes as a known violation. The scenario showed more: the observer kept all 10,100 routes, the removed ones too.
Cards logged a removal only for an entry with a stale mark, and a restarter that never reconnects no longer gets marks. Cards now go by the deadline.

| Option for replaced routes | Result |
| --- | --- |
| Log them for 5 s, like removals | A crash 0.5 s after a finished expiry withdrew valid routes (`expiry-crash-after-export`). |
| Store their attributes on the cards | Not built. It would put megabytes for each card on the path of the 2 s. |
| Log them until the processor has written them to every neighbor, at most for 2 s | Chosen. A crash in that interval withdraws them until their source resends, as a crash just before the deadline does. |

## SIGSTOP before a deadline

`pause-before-expiry`, 60 x 1M, graceful restart alone, the router on 4 cores and the audit on 4. Each value is one run, in seconds after the deadline.

| Build | Forwarding ends | Last withdrawal |
| --- | --- | --- |
| Before | 1.76 | **3.62** |
| Transfers and `Prefault` wait for the withdrawals, at most 1 s | 1.16, 1.16 | 1.38, 1.29 |

We did not measure the two waits separately. The first run also had one probe 54.6 ms late, of which its sender took 53.5 ms.

## Memory after a leak

One neighbor exceeds 4,000,000 prefixes beside two with 46,000 each. Anonymous RSS in MiB, about 20 s after the reset:

| Build | Card | Active | Standby |
| --- | --- | --- | --- |
| Before, two runs | 36, 44 | 222, 216 | 88, 87 |
| The heap is released after a FIB compaction, and acknowledgements trim the journal | 21 | 202 | 86 |

We had guessed that the FIB's arena never shrinks. It was compacted, but an idle card did not collect the old one. The active processor peaks
at 410 to 530 MiB. It keeps scratch lists, 32 MiB in two of them, and had 235 MiB after a third leak with the earlier build.

Arrays that grow together share huge pages, and those indexed by prefix ID never shrink, so `Trim` found few whole pages. It now also returns the free blocks of
pages that are already split, and the selector drops its list of IDs. With a table of 4.6M prefixes, 45 s after the reset, in one run each on busy CPUs:

| Build | Card | Active | Standby |
| --- | --- | --- | --- |
| Before | 21 | 184 | 112 |
| Both changes, which we did not measure separately | 21 | 108 | 88 |

## Stuck import or export

The watchdog saw only selection. It now also follows the oldest running step of import, publication or export. Its timeout is 2 minutes, since
one batch may evaluate an expensive policy for 65,536 routes. The one run of `long/stuck-export` took over and converged, but failed on
`Forwarding`: the other router used outdated routes meanwhile. No watchdog can prevent that, so the scenario now tolerates it, as `stuck-selection` does,
but only for prefixes that a neighbor has changed. It then passed in both modes on 7 CPUs. On 2 CPUs it failed four of four runs, with no takeover within 150 s.
The watchdog subtracts the sum of all threads' waits for a CPU, which is the likely cause.
