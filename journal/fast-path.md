# A fast path outside the Go scheduler

## Problem

On a saturated machine, probes were late and BFD failed falsely. Forwarding and BFD were goroutines on the same two
threads as FIB programming, the relay and the garbage collector. Linux runs a thread that mostly sleeps promptly, but
one that has just used a time slice waits for all the others. 14 routers at 1M prefixes on 8 cores had 76 BFD failures
and lost their processors after the first kill. A scheduler trace ran during that test and added to its load.

All runs were on 32-vCPU EPYC guests whose other cores were busy. Fleet figures are single runs.

## Options

| Option | Result |
| --- | --- |
| A locked thread with ordinary blocking system calls | [Measured later](#a-locked-thread), and used by builds that cannot detach. |
| A locked thread that keeps its P, with raw system calls | Not built. It is preempted every 10 ms through another thread, unless it is pinned. Pinned, it blocks every stop-the-world pause that it does not join, and one that it joins ends at the low priority. sysmon never sleeps. |
| A forwarding process for each card, with the FIB in shared memory | Not built. It isolates as well, but three more threads for each of 3,200 cards exceed the default `pid_max`, and SIGSTOP of a card would leave its BFD Up. |
| Goroutines with one epoll loop and no locks | Removed. It has no priority. |
| A thread in system call state, without a P (**chosen**) | The runtime treats it like a cgo call: it is never stopped, and wakes no other thread. |

A carrier fleet at 1M prefixes on 8 cores, with three kills during bursts of 20,000 changes/s:

| Fast path | Routers | Longest probe gap | False BFD failures |
| --- | --- | --- | --- |
| Goroutine | 14 | 28 ms | 0 |
| Detached, nice 0 | 14 | 32 ms (while traced) | 0 |
| Detached, `SCHED_FIFO` | 14 | 14 ms | 0 |
| Goroutine | 25 | 30 ms | 7, in the cold start |
| Detached, whole lab unprivileged | 25 | 28 ms | 0 |
| Detached, `SCHED_FIFO` | 25 | 15 ms | 0 |

In the traced run, the longest wait for a CPU was 8.7 ms for the fast paths at nice 0, 49 ms for the slow paths at
nice 10, and 139 ms for the processors at nice 15.

**The price.** The thread needs two `go:linkname` declarations and four instructions that reset its stack guard. Its
code may not allocate or store a pointer, and a violation could crash only during a collection. So a test disassembles
the release binary and walks the call graph, and the build constraint admits only the Go release that was read.
`time.Time` holds a pointer, so BFD got its own time type. The TUN library takes a mutex, so it was replaced by plain
reads and writes, without segmentation offload.

## A locked thread

A locked thread needs no patch of the runtime, and can have `SCHED_FIFO` too. But after each wait it needs a P, and starved
goroutines can hold them all. One router with 200,000 prefixes and 20,000 changes/s, on two CPUs with 8 busy threads each for 12 s,
three alternating runs:

| Fast path under `SCHED_FIFO` | Longest probe gap, ms | False BFD failures |
| --- | --- | --- |
| Detached (**kept**) | 6, 6, 10 | 0, 0, 0 |
| Locked, slow path at nice 10 | 140, 97, 145 | 16, 10, 10 |
| Locked, slow path at nice 0 (builds that cannot detach) | 30, 30, 61 | 0, 0, 2 |

With 32 busy threads on each CPU, the first two had 0 and 60 failures (one run). I had expected the priority alone to close most of the
gap. Lowering the slow path instead inverts it.

## CPU of a card

Percent of a core, and context switches a second. Two runs where there is a range, otherwise one.

| Load | 0.1.0 | Fast path |
| --- | --- | --- |
| Idle, 7.5 BFD sessions | 0.88%, 163 | 0.52%, 51 |
| 6,000 probes/s, router on 2 cores | 8.6%, 1,430 | 6.8 to 7.0%, 570 |

I expected several-fold. But over 80% of what remains is in system calls, and is cache misses spread over the UDP
stack: 130 µs for one BFD cycle, with no function above 6%. The larger gain is under load, where a processor used to be
preempted by two threads of each card. A recovery of 60 x 300k on two cores went from 9.4 s to 4.4 to 4.9 s before any
moderation. That build also had unrelated changes.

## Wakeup moderation

Percent of a core for the fast path at 6,000 probes/s:

| Longest delay | 2 cores | 2 cores, nice 0 | 6 cores |
| --- | --- | --- | --- |
| None | 5.9 to 6.4 | 6.8 to 7.8 | 13.0 to 13.6 |
| 1 ms, token bucket | 6.8 to 6.9 | 7.3 | 10.7 to 11.5 |
| 2 ms, token bucket (commit c601e14) | 6.8 to 7.5 | 6.8 to 7.6 | 6.9 to 8.2 |
| 2 ms, from the packet rate (**chosen**) | 6.7 to 6.8 | | 6.9 to 7.0 |

It was meant for two cores and gains nothing there, because cards that queue for a CPU already get batches. It halves
the cost where idle CPUs let every packet cause a wakeup. The token bucket allowed 500 wakeups a second, which gave two
concurrent pings a round trip of 7 ms. Moderation now starts at 2,000 packets a second.

## Limiting the real-time priority

A flood would let a `SCHED_FIFO` thread starve its own FIB programming. The first limit was an eighth of wall-clock
time with a burst of 10 ms. That was wrong: one stall of the virtual CPU exhausted it, and the thread lost its priority
just when it was late. It is the suspected cause of 65 false BFD failures in a fleet of 400 small routers. The limit
now counts packets.

That change exposed a bug, which the independent audit found. A socket was watched before forwarding's table had it,
and after it was removed. One unread datagram then made the loop spin without counting a packet, above the goroutine
that had to finish the change. With the router on one core, all cards stalled for 1.08 s and 27 BFD sessions failed.
Watching now follows the published table, and every iteration takes a token.

## No gain

`SCHED_BATCH` for the slow path: 0.83 to 0.91% of a core under a burst, against 0.91 to 0.95% (three runs each), and no
difference in the forwarding rate.
