# Timing a recovery from outside

## Problem

The benchmark took the end of a recovery from two sources: each neighbor's End-of-RIB, and the router's report that its cards had
converged. A router that withheld its FIB batches and reported success got a better time. Under nonstop routing there is no
End-of-RIB either, and the target of 50 ms needs a resolution of 2 ms from an observer that does not load the router.

## Options

| Option | Why not, or what it cost |
| --- | --- |
| Compare whole tables until they match | One dump takes far longer than the recovery. |
| Watch the churn's own changes | The busiest prefixes change many times during a recovery, so no state is the expected one. |
| Probes to the markers | 240 markers through 8 cards every millisecond are 2M packets a second, and a withdrawal shows only as a loss. Not built. |
| Let each card note when a marker changes | That is the router's own report again. |
| Poll every card from the signal | A lookup of one prefix takes 0.2 ms on both sides together. Eight cards at 1 kHz would take much of a router on two cores. Not built. |
| Neighbors note the time, and cards are asked afterwards | Chosen |

A neighbor compares its bitset with the expected markers after each read, starting at the one that differed last. That is exact, and the
router cannot see it. Since export waits for the cards, the cards are nearly always done first, and one request confirms that.

Markers were at first to be the table's single-homed prefixes. Small tables and MRT dumps have too few, so the benchmark makes its own by
withdrawing a prefix at all other neighbors. Which neighbors receive a marker is observed in the quiet network, which needs no model of the policy.
Each neighbor sends both an announcement and a withdrawal, because a router may hold withdrawals back or let them overtake.

## Making the confirmation short

The reported time is an upper bound, and `recovery_uncertainty_ms` is its distance from the lower one. All runs are by graceful restart,
with the router on 4 cores of a shared machine.

| Step | Load | Uncertainty |
| --- | --- | --- |
| One batched lookup on each card, after the last neighbor | 10 x 50,000 | 2.2 to 2.6 ms |
| Start it after the first neighbor | 10 x 50,000 | 0 in three runs |
| The same | 60 x 100,000 | 5.2 ms |
| Each card is timed on an eighth of the markers, and asked for all afterwards | 60 x 100,000 | 0 in the median of six runs, 1.5 ms at most |

The wrong guess was that a batch of 300 lookups is cheap. It takes a card 1.2 ms, and a card has one thread, which also relays the
exports that are being timed. With 60 neighbors the first and the last also finish together, so the early start gained nothing there.

## Resolution under nonstop routing

A temporary build read the neighbors' sockets with `SO_TIMESTAMPNS`. At 60 x 1M, with the router and the neighbors on 4 cores each,
the reported end of eight recoveries (89 to 145 ms) lay 0.05 to 0.34 ms after the kernel's arrival time of the last data in the deciding reads. The cards
had answered earlier in all eight. With the router and the neighbors on the same saturated cores, `recovery_uncertainty_ms` reached 12.

## Broken routers

Each failpoint was set by hand in a run with 6 neighbors and 10,000 prefixes.

| Failpoint | Result |
| --- | --- |
| `withhold-fib-batches`, in both modes | 8.05 and 8.06 s. Only the cards show this fault. |
| `lose-resumed-withdrawal` | A timeout that names a marker which a neighbor still holds |
| `skip-recovery-sweep` | A timeout that names a withdrawn marker on a card |
| `release-withdrawals-early` with the carrier policy | Nothing at this size. With 12 slow neighbors and 100,000 prefixes the checker found 119 withdrawn routes. |
| `repeat-table-transfer` | Missed at first: the tables came after the next standby was ready. Bytes now count until the network is quiet. |

## Bytes caused by a switchover

A burst of 20,000 changes/s sends tens of MB a second to 60 neighbors, so subtracting the usual rate could not resolve 10 MB. The
neighbors count instead the routes that changed nothing. Large runs store the attribute digest of only every 64th prefix, so
repeated announcements are an estimate.

Churn causes such duplicates without any switchover, 30,000 to 50,000 a second at 60 x 100,000. Subtracting that rate over the whole period gave 0 bytes in most runs,
because a router exports nothing during the outage. So duplicates during the recovery count in full, and the rate is subtracted only afterwards.
