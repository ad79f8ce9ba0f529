# Measuring a 50 ms gap on a busy machine

## Problem

The prober shares its cores with the routers and the feed generators. The time between two reads of a socket
includes every delay of the prober itself, and would blame the router for it.

## Decision

Each source of error is removed separately, instead of with a tolerance.

| Source | Treatment |
| --- | --- |
| Garbage collection and lowered priority of the BGP speakers | Probes and BFD run in a child process |
| A late receiver | Arrival times are kernel timestamps. The receiver can then poll every 5 ms, and needs no wakeup for each probe. |
| A late sender | It skips no sequence number, so loss is counted in probes and not in time |
| A sender that stalls between timestamp and system call | It records stalls of 10 ms or more, which are subtracted from the delay |
| A full socket of the prober | A read that returns the socket's capacity marks the stall as an overflow |
| Two clocks | Only the increase in transit time between consecutive probes is used, so the offset cancels |

The first version also subtracted stalls from the largest delay within a run of probes, whenever in the run they had
happened. A fleet on a machine with a load average of 68 then showed a longest gap of exactly 5.0 ms. No verdict was
affected, because a delay of 25 ms starts a new run, but the figure was too good. Such delays now get no correction.

A test stops the probe process for 200 ms. No probe counts as lost, and the stall is recorded.

One lost single probe does not prove a gap of 50 ms. Each is therefore sent twice, 55 ms apart, as a flow of two
packets, which also saved a second record format. A single probe costs about 25 bytes of record on each side.

## Should delay count as loss?

P1 speaks of lost traffic. A card that blocked forwarding for 200 ms while it replaced its FIB would lose nothing,
because its sockets buffer the probes. We count delay, so that such a card fails.

The price showed on the development machine. With a load average of 80 to 90 on 16 cores, mostly from unrelated work at
the cards' priority, 3 of 32 scenarios failed P1 with gaps of 67, 67 and 95 ms and no lost probe. In another run one
card sent nothing for about 190 ms while the prober recorded no stall above 30 ms, and BFD failed. The limit was kept:
those packets really were late. The evidence states how many probes were lost, so the two cases can be told apart.

The lab can also cause what it measures. With 12 routers and 340,000 prefixes, the only gaps above 50 ms (52 ms, none
lost) came when all 96 cards were asked for their tables at once.

## Four routers on two cores

`feature-reflection` runs 44 processes. Eight labs at once, each on two otherwise unused CPUs, violated P1 by delay in
11 of 16 runs, with gaps of 55 to 100 ms and no loss. In a scheduler trace, the gap came in the first 200 ms after a
kill. Threads at normal priority then used 71% of both CPUs, against 29% before, and one waited 27 ms to run. A probe
crosses up to six cards, so such waits add up.

The first guess was that the many threads at nice 15 together outweigh a card. It was wrong. These runs alternated, eight
of each, on a later commit in which helpers no longer mark stale routes on their cards at the start of a restart:

| Priority of processors and speakers | Median gap | Worst gap |
| --- | --- | --- |
| nice 15 (kept) | 23 ms | 43 ms |
| nice 19 | 26 ms | 48 ms |
| `SCHED_IDLE` | 23 ms | 59 ms |

The priority makes no difference. The removed work on the helpers' cards is the likely cause of the improvement, but it
was not measured by itself. The margin on two cores stays small.

## Stalls of the probe process

It kept every single probe until the end of the run. With 3.4M of them, as in an hour of the churn benchmark, its longest
stalls were 509, 213 and 200 ms. It now sends finished results four times a second, and runs at the priority of the
cards' fast path on at most a quarter of the CPUs. The same load, run at the same time on the same cores, then had no
stall of 10 ms. The two changes were not measured separately.

## Stalls of the machine

Gaps without loss were often put down to the hypervisor, with no evidence. Steal time alone is too coarse, and need not
include a fault in the host's page tables. A thread on each CPU therefore measures its own lateness, and subtracts its
run-queue wait from `schedstat`, so that it needs no privilege.

The first version slept 8 ms in a locked goroutine for each CPU. I estimated 0.15% of each CPU, and it raised the lab's
idle CPU time by 2 to 3% of each of 16. The likely cause is Go's monitor thread, which preempts a goroutine that only
sleeps in system calls. The threads now use the fast path's detached loop and wake every 20 ms.
