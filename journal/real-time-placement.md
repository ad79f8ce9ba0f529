# Where real-time threads run

**Problem.** As root on 32 virtual CPUs, `nsfr demo` violated P1 in CI: one probe was 59 ms late, and none was lost. The record
showed 100 ms of steal time, and we had put earlier failures of this kind down to the hypervisor.

That was only half of the cause. The takeover of a table of 20,000 prefixes had taken 3.4 s. On the development machine, three
runs of the demo each used 16 to 18 minutes of system time in one minute, and had gaps of 37, 45 and 44 ms.

## Migration

A profile had 22% of all CPU time at the end of a context switch, and 18% at spin locks, mostly below the fast paths' `epoll_pwait` and
`sendmmsg`. Samples cannot fall where interrupts are off, so it does not name the function. But when a `SCHED_FIFO` thread waits
behind another and may migrate, Linux makes other CPUs lock that run queue and try to pull it. The demo has 240 such threads of one
priority. If the hypervisor preempts the holder of such a lock, the others spin.

Whole demos on 32 CPUs, one run each, in this order, with nothing else on the machine:

| Fast path | Longest gap | Takeover until End-of-RIB | System time | Steal time |
| --- | --- | --- | --- | --- |
| nice -10 | 27 ms | 0.39 s | 252 s | 262 s |
| `SCHED_FIFO`, pinned to a random CPU | 28 ms | 0.50 s | 242 s | 219 s |
| nice 0 | 28 ms | 0.56 s | 251 s | 250 s |
| `SCHED_FIFO`, free to migrate | 40 ms | 3.52 s | 667 s | 324 s |

Giving up `SCHED_FIFO` would be simplest, but on saturated CPUs it [halves the gaps](fast-path.md). A real-time thread is therefore
pinned. A thread that loses the priority under a flood of packets, or never had it, can run anywhere.

## Which CPU

The following runs shared the machine with other work, and steal time is that of all its CPUs. They ran the demo's first half, and those of one group alternated.

| Placement | CPUs of the lab | Longest gap of each run, in ms | System time |
| --- | --- | --- | --- |
| Consecutive CPUs for the members of a router (**chosen**) | 32 | 30, 38, 44 | 127 to 161 s |
| The same, with the probe process at nice -10 | 32 | 27, 34, **65** | 117 to 144 s |
| Two CPUs for each router | 32 | 32, 34, 41 | 121 to 140 s |
| All fast paths on 8 CPUs | 32 | 38, 46, **51** | 111 to 130 s |
| Consecutive CPUs | 16 | 20, 23, 27 | 76 to 91 s |
| Not pinned, nice -10 | 16 | 21, 30, 43 | 72 to 89 s |
| Second group: consecutive CPUs | 16 | 23, 25, 29, 29, 32, 34, 36, **53**, **57** | 73 to 162 s |
| Second group: one CPU for each router | 16 | 17, 21, 25, 30, **52**, **53**, **53**, **54**, **75** | 69 to 114 s |

We expected one CPU for each router to win, because a probe then depends on three virtual CPUs instead of six. It saves system
time, but not delay. All fast paths on 4 CPUs gave 48 and 123 ms, and nice -20 without pinning 47 and 67 ms.
One run with migration on 32 CPUs collapsed: 1,631 s of system time, and 23 withdrawals that violated P2.

The cost of pinning is that several busy cards can share a CPU while another is idle.

## How many CPUs

With 32 busy loops, the machine lost 3% of its time to the hypervisor. With the demo it lost about a quarter. So the demo caused
most of that steal time itself, with over 20,000 wakeups of idle virtual CPUs a second. We suppose that the host runs a woken
virtual CPU near its waker, and so queues them behind one another. In the first group above, steal time was 119 to 199 s on 32 CPUs and
19 to 54 s on 16. The demo now runs its unchanged fleet and load on at most 16 CPUs. Twelve were no better: 20, 34 and 89 ms,
against 20, 21 and 60 ms on 16 and 28, 37 and 42 ms on 32. The worst of each came in the same two minutes.

## Result

On a machine with a high CPU weight on its host, both changes together saved CPU time and no delay. In four alternating runs the demo
took 173 to 197 core-seconds before and 142 to 151 after, with gaps of 11 to 12 ms in all. Migration thus amplifies steal time, and costs
little without it.

Full-table fleets on 8-core machines showed no gain. Of 75 routers on three noisy machines, two runs with pinning had gaps of 246 and 78 ms and
138 and 266 false BFD failures. The runs between and after them, without it, had 110 and 67 ms, and 604 and 252 failures. The first of
each violated P3, and the first with pinning also P2. With 20 routers on 8 contended CPUs, the gap was 69 ms with pinning, and 62 and 45 ms without.

**What remains.** Other tenants cause steal time too. With the chosen placement on 16 CPUs, 3 of the 15 runs above violated P1,
by delay alone. In those three, the machine lost 10 to 11 cores to the hypervisor on average, and in the others at most 7.
