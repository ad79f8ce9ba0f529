# Prefaulting at a takeover

**Problem.** Page faults of the tables took 1.03, 0.06 and 0.47 core-seconds in three recoveries that allocated the same
880 MiB. In a fleet, 182 BFD sessions failed 2 s after a kill.

Both have one cause. These guests report free pages to their host within 2 s. Touching 600 MiB took 2.42 s when the host
had to supply the pages, and 0.09 s right after they were freed. Returning a few hundred MiB also stalled the guest's
network twice for 60 ms. A killed processor frees all its tables at once, and its successor asked for them over the
whole recovery.

| Option | Verdict |
| --- | --- |
| A standby that holds the memory in advance | 2,456 MiB, above the 2 GiB target (rib-layout.md) |
| Turn off free page reporting | It is a setting of the machine, not of the router. |
| Fault in the predecessor's table size at the start of the epoch | Chosen |

The size travels in the session checkpoint. Up to four threads fault while the FIB is read back. Pages that the tables
have not used by the end of the recovery are released at 20 MiB a second.

In one profile each on two cores, where the recovery is long enough to lose every page, faults in the importers took
1.22 core-seconds before and did not appear afterwards. The prefault itself ended before that profile began.

It does not help after SIGSTOP or at a cold start, where nothing was freed, and it does not cover the Go heap of about
100 MiB. A report that falls between the kill and the prefault still takes the pages.

## Failed: freeing and claiming at the same rate

In a wave of planned switchovers, most network stalls still coincided with a report of free pages. Commit `a1de8da` made
the old processor free its tables evenly over 2 s while the new one claimed as much, so that few pages should be free at
any moment. It made things worse and was removed. Each row is one run of 150 switchovers in waves of 10, on the same six
machines with 25 routers each.

| Variant | Network stalls above 25 ms during a report | Others | Longest probe gap | Median peak memory of an edge router |
| --- | --- | --- | --- | --- |
| Free and claim at once (kept) | 1 | 8 | 109 ms | 579 MiB |
| Both over 2 s | 29 | 8 | 92 ms, and 4 false BFD failures | 584 MiB |
| At once, with `GODEBUG=madvdontneed=0`, so that Go keeps its heap pages | 3 | 6 | 83 ms | 645 MiB, above the target |

The three runs lost 59, 14 and 5 probes, in series of up to 8. The flows of each incident shared one hop between two
machines, so a full queue in that tunnel is the likely cause. It was not confirmed.

The guest reports every 2 s, so a transfer of that length meets a report every time, and 100 to 350 MiB were freed before
each such stall. We did not trace why the new processor did not get those pages. The quick exchange rarely meets one.
