# Heartbeats on a saturated machine

**Problem.** In a fleet of 400 routers on 16 machines, one burst of BFD failures saturated every machine with table
transfers. Routers then timed out their own processes. Each timeout of an active processor caused a switchover, which
added a recovery to the load, and the fleet did not settle. The timeouts of the first 75 s:

| Observer | Silent peer | Count |
| --- | --- | --- |
| Card | Processor | 110 |
| Processor | Processor | 11 |
| Card | Card | 6 |
| Processor | Card | 5 |

Nothing had failed. A heartbeat passed through a timer, the node's mutex and a writer goroutine, each on a thread at
nice 15 or 10 among hundreds of runnable ones.

| Option | Result |
| --- | --- |
| A longer timeout | Not tried. It delays every takeover from a stopped processor, which has 1.5 s to spare in all. |
| A goroutine locked to a high-priority thread | Not tried. It still waits for a P, for the mutex and for stop-the-world pauses. |
| A second writer that only repeats | Not built. A low-priority thread can be preempted while it holds the socket's lock, and without a lock an older state can overtake a newer one. |
| A [fast-path thread](fast-path.md) writes all heartbeats, and repeats the last one (**chosen**) | See below. |

A repeated message carries its old stamp and echo, so it ages out of every quorum as if it had not been repeated, and
a 0.1.0 process accepts it. The repetition ends after 5 s, so a process whose runtime hangs is detected after about 6 s
instead of 1 s. SIGSTOP stops the thread too. On the receiving side, a node asks the kernel when data last arrived
before it declares a timeout, because its own reader may be the one that waits.

| Fleet of 400, one run each | Schedule | Heartbeat timeouts |
| --- | --- | --- |
| Before | 5 kills, 50 switchovers | 120 |
| After, together with prefaulting at a takeover | 12 kills, 75 switchovers | 0 |

The two changes were not measured apart. The second run also had an overload, after 44 BFD failures, and left it by itself.

It was also meant to save CPU, by replacing nine writer goroutines. It does not: an idle router without ports went from
2.3% to 2.6% of a core in one pair of runs, because each heartbeat now crosses threads.

The simulation got a fault for it, a pause during which messages repeat. 100,000 schedules found no violation.

Links with TLS keep the writer goroutine, since a record cannot be sent twice.

## Beyond 5 s

In `long/takeover-wave` on a busy host, six active processors sent nothing new for over 5 s and were replaced, four of them in routers without a kill.

| Option | Result |
| --- | --- |
| A longer repetition | Not built. It delays the detection of every hang, and still ends somewhere. |
| Leave hangs to the supervisor's watchdog | Not built. It takes over 20 s, and a router must not depend on it. |
| Decide by CPU time alone | Wrong by reading: a deadlock uses as little as a starved process. |
| Continue while another thread is runnable, for up to 1 s of CPU time (**chosen**) | No timeout in the next two runs. The first had a less busy host than the failure. |

The fast path reads `/proc/self/task` with raw system calls, and only for a frame that is over 5 s old.
