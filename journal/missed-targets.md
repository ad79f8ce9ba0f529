# The targets that are still missed

Each row links to its roofline, the designs that were tried and the reason for the miss. [Performance](../docs/performance.md) has the current figures.
A model wrote this page and made the measurements below. All floors are estimates.

| Measure | Target | Hardware floor, and this design's | Why it is missed | Explanation |
| --- | --- | --- | --- | --- |
| Visible failures | 0 | 0 | A session whose paths the standby lacks is reset. | [Causes](visible-failures.md), [re-exports](reexport.md) |
| Recovery from SIGKILL, 1M and 2M prefixes | 15 ms | 3 ms, and 25 | After a chain of 10 ms, all cores are busy, and no function has over 3% of the work. | [Phases](where-the-time-goes.md), [two attempts](takeover-chain.md#what-stands-in-the-way) |
| With slow neighbors, or half without graceful restart | 25 ms | The same | No session reconnects, so it is the same takeover. The target is this design's floor, which only the best kills reach. | The same |
| On 2 cores | 100 ms | 7 ms, and 100 | The same work, on a quarter of the cores | [Below](#two-cores) |
| With 500 neighbors | 100 ms | 20 ms, and about 150 | Each neighbor's markers go to all others: over 100 MB, through two TCP hops. | [Attempts](takeover-chain.md#what-is-left), [growth](#growth-with-the-neighbors) |
| A silent failure | 60 ms | 13 ms, and 50 | Detection takes 20 to 30 ms, since a shorter silence cannot be told from a stall. The takeover follows. | [Silent failures](silent-failures.md#results) |
| A new standby | 1 s, and 2 s with 500 neighbors | 0.2 s, and 0.8; 2.0 with 500 | Its first 0.4 s use two cores. Less frequent collections would cost memory. | [The copy](standby-copy.md#roofline), [the chain](takeover-chain.md#why-60-neighbors-gained-nothing), [below](#a-new-standby) |
| Graceful restart alone | 1.5 s | 0.55 s, and 1.8 | It takes 14 core-s, and the target allows 12. | [Phases](where-the-time-goes.md), [six changes](cost-of-a-change.md#graceful-restart) |
| UPDATE to FIB while a standby synchronizes | 20 ms | 12 ms | The copy fills all cores, and a collection then stops the active processor for 3 to 11 ms. | [Three causes](cost-at-low-rates.md#latency-while-a-standby-starts) |
| Cores at 20,000 changes/s | 0.3 | 0.15, and 0.57 | Ten processes apply each change, in ticks of 10 ms. | [Roofline and designs](cost-at-low-rates.md#the-roofline), [below](#cpu-time) |
| Cores while idle | 0.035 | 0.02, and 0.035 | BFD and the beats alone take 0.03 to 0.05. | The same |
| A commit that moves all best paths | 1 s | 1.0 s for this design | It takes 8 core-s: two selections and ten copies of the FIB. | [Attempt](cost-of-a-change.md#a-commit-that-moves-all-best-paths), [shares](cost-at-low-rates.md#the-other-targets) |
| Memory with 56 partial feeds | 800 MiB | 690 MiB, at rest | A new standby needs 70 MiB more while it records its first export. | [Below](#memory-with-partial-feeds) |
| Ethernet forwarding during 500,000 FIB changes/s | 80% | The share of the core that programming leaves | The benchmark gives forwarding and programming one core. Without that burst the target is met. | [Ethernet](ethernet.md#speed) |

[Memory with full feeds](cold-start.md#the-peak-of-memory) is within its target again.

## Two cores

The [work after the promotion](takeover-chain.md#why-60-neighbors-gained-nothing) is 121 core-ms without probes and BFD, behind a chain of 10 ms. Those two
continue meanwhile, and take about 0.65 of the two cores at a higher priority, which makes 100 ms. Two kills took 97 and 132 ms. No design was tried for this
case alone. The proposals for 8 cores apply, and would remove about a fifth of the work.

## Growth with the neighbors

`switchover --policy carrier` with 4 full feeds, on a quiet guest at `519d3751`, two kills each and without the checker. The first row is from six other runs, with the default policy and no probes.

| Neighbors | Recovery, ms | Its core-s | New standby, s | Core-s until then | Peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 60 | 28 to 41 | 0.17 to 0.23 | 0.84 to 0.97 | 4.0 to 4.4 | 807 to 857 |
| 500 | 139 and 162 | 1.3 and 1.4 | 2.24 and 2.26 | 16.2 and 16.5 | 2,076 |
| 1,000 | 330 and 438 | 3.1 and 3.8 | 3.81 and 4.01 | 29.0 and 30.4 | 4,406 |

Twice the neighbors take 1.7 times as long for a new standby, and 2.1 times the memory. The recovery takes 2.5 times as long, but its exports [were over four times as large](takeover-chain.md#measurements).

A few steps still search a list of neighbors for each neighbor, such as a card's removal of a waiting connection. Together they had under 0.1% of a profile with 500 neighbors.
The one that ran in each of a standby's publications is gone. In that profile the standby spent a third of its time on selection, which visits every neighbor's
column for each batch, a fifth on the load, and a fifth on recording exports. The active processor took as long again, but only a tenth of that for the copy.
One cost is the product of neighbors and prefixes: a neighbor that is behind the standby's journal has its unsent prefixes copied. That was seen only on overloaded CPUs.

`examples/reflector-400.yaml`, with 400 clients and 1M prefixes, ran once on 8 CPUs that the clients shared. Every exercised promise held, and no probe was lost. The cold start took 8.8 s.
After all clients had restarted at once during the burst, the router was ready again **15 s** after their return, against 5.6 s in an earlier run on 14 CPUs. Until then
the standby did not protect every session. The cause was not traced.

## A new standby

Each setting ran three times with three kills, on a quiet guest with two routers at a time. The host alone varies the result by about 0.1 s.

| Setting | New standby, s | Mean | Peak, MiB | Verdict |
| --- | --- | --- | --- | --- |
| None | 1.19 to 1.38 | 1.29 | 1,827 to 1,918 | |
| Every core reads the fingerprints for the FIB's copy. | 1.19 to 1.47 | 1.30 | 1,811 to 1,852 | No gain |
| The paths load on 7 of 8 cores instead of 5. | 1.06 to 1.32 | 1.20 | 1,790 to 1,903 | Within the noise, and it takes cores from routing |
| Two threads fault in the tables instead of four. | 1.04 to 1.31 | 1.20 | 1,842 to 1,913 | Within the noise |
| The processors allow about 35 MiB of garbage instead of 18. | 1.04 to 1.19 | 1.11 | 1,900 to 1,956 | It still misses, and adds to the miss with partial feeds. |
| They allow about 9 MiB, with the last row of the next table. | 1.29 to 1.50 | 1.39 | 1,783 to 1,861 | Slower |

I had expected the serial steps to matter, and the collector not to. But a copy allocates 530 MB, in about 30 collections, and I presume that their pauses are the cost.
What remains untried is a standby that records its first export without encoding it, and paths that start before the FIB's prefixes.

## Memory with partial feeds

At rest each processor has 218 MiB, of which 50 are live heap, each card 27, and the executable 33. A burst adds garbage, and a new standby
encodes the whole table before it records any of it. Each setting ran three times with two kills, on 8 CPUs that the emulators shared.

| Setting | Peak, MiB | After a kill | Verdict |
| --- | --- | --- | --- |
| None | 866 to 904 | 811 to 852 | |
| `GOGC` is 10 instead of 25 on the cards. | 828 to 850 | 799 to 833 | **Chosen.** The CPU time of a kill did not change. |
| The tables keep 8 MiB of free blocks instead of 32. | 844 to 903 | 821 to 869 | No gain |
| Both, and the processors allow about 9 MiB of garbage. | 804 to 872 | 770 to 804 | The cold start still misses, and a new standby took 0.97 to 1.77 s instead of 0.82 to 1.25. |

## CPU time

One more profile at 20,000 changes/s had 0.39 cores on the cards, 0.36 on the active processor and 0.16 on the standby. It showed three small costs that the
[roofline](cost-at-low-rates.md#the-roofline) does not name. Together they are a third of the difference between two runs, so none was changed.

| Cost | Share |
| --- | --- |
| The TCP acknowledgement of each read of a neighbor's input, on the card and on the processor | 6% |
| The check for input before each of the cards' reads | 1% |
| The lookup of each source's deadlines, for each FIB batch | 1% |
