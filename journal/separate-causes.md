# Small bugs with separate causes

Models wrote the tests, which are in `test/blackbox/router`. Each failed on 1e3181e.

| Test | Cause | Fix |
| --- | --- | --- |
| `BFDWithPaddedDatagrams` | The reader dropped every datagram above 255 bytes, the largest packet. | It truncates them. |
| `PortIsDownWhileInterfaceIsDormant` | The card tested `IFF_LOWER_UP`, which a dormant interface has. | It also needs `IFF_RUNNING`. |
| `PortIsDownWithoutNexthopObject`, `PortIsDownBehindProhibitRule` | The route lookup was right, but nothing woke the card. | It subscribes to every netlink group on which a lookup depends. |
| `IPv4RouteWithIPv6NextHop` | RFC 7606 section 7.11 resets the session for an unexpected next hop length, because the routes cannot be located. GoBGP repeats that UPDATE after each reset. | 16 and 32 are the lengths of RFC 8950, so the routes can be located, and count as withdrawn. Other lengths still reset. Disabling the family would also lose its valid routes. |
| `PIDFileAfterReadOnlyStart` | The process repeated the write on its read-only descriptor. | It opens a second one, and keeps it open: a close would release its POSIX lock. |
| `MalformedUpdateLogListsNLRI` | Import validates an IPv4 attribute block after it has discarded the message's boundaries. | It parses the batch again, only when the rate limit allows a log entry. |
| `ThirdPartyRoutesDuringOutlastedFailure` | A path needed only the port of its next hop. | It also needs the link of its session. The session could have hidden its paths instead, but the standby and a successor would then need that state, and they already have the ports. |
| `AcceptedCountWithPortDown` | The count is kept at import, which does not know the ports' states. | The query subtracts the unreachable paths. It scans a neighbor's paths only if one of its classes is unreachable or they have overflowed. A count for each class would cost every import. |
| `SweepAfterCardResetDuringChurn` | Every UPDATE postponed the sweep of a neighbor that sends no End-of-RIB. | Only progress does: fewer stale routes, or a table that grows as a recovery requires. The count of stale routes can only fall, so churn cannot postpone the sweep for ever. |
| `SharedAttributeLimitOnSmallMachine` | The limit, an eighth of the memory, assumed that every attribute set is also a best path. | The sets may grow until the measured tables fill a third of the memory. The old limit stays as a floor, so that memory which is freed late cannot cause a cascade of resets. |
| `SimultaneousExpiryOfManyPeers` | Three passes over all neighbors ran for each expired one. | See below. |

## The expiry of 990 peers

The time from the deadline to the last withdrawal, on four CPUs of a busy machine. Each row includes the ones above it.

| Change | Seconds in each run |
| --- | --- |
| None | 5.2, 6.0 |
| A FIB batch reads only the deadlines of the sources that it removes | 3.9, 5.2 |
| The processor confirms all sweeps so far with one poll of the neighbors | 3.3, 3.4 |
| A card rebuilds its expiry filter and timers once for a run of directory changes | 0.8, 0.6, 0.7 |

The first row was the suspected cause, and explained a fifth of the delay. A card still updates its filter before the next
route batch, so it hides no route that follows the end of a deadline.

## A flaky test

`linecard.TestEachFamilyHasItsOwnBFDSession` hung in 1 of 48 runs, before and after these changes. It connected a socket to an
IPv6 address directly after adding it, and the kernel adds the local route in the background. With a wait for that route, 144 runs passed.
