# The priority of a recovering processor

**Problem.** With 25 routers on a machine, the cards of a killed core router converged up to 7 s after the last End-of-RIB,
against the 5 s of P3. In one such recovery, selection needed only 1.3 core-seconds. But the processor got 0.8 of the 8 cores,
while 12% of the machine was idle. The burst had reached the other 24 routers, and their small turns kept preempting
selection workers, which then waited 4.8 s in all for each other's locks.

Work of a burst coalesces when it waits, and that of a recovery does not. So we changed nice values on a running fleet of
25 routers on 8 busy cores, in rotation, with three kills of a core router for each row.

| Nice of the killed router's processors, the others, and the lab | Last End-of-RIB to converged cards | Until the router sent End-of-RIB |
| --- | --- | --- |
| 15, 15, 15 | 2.9, 3.7, 6.2 s | 6.2, 7.0, 12.4 s |
| 10, 15, 15 | 0.9, 0.7, 1.2 s | 5.8, 5.9, 10.9 s |
| 15, 19, 15 | 2.6, 1.0, 4.7 s | 6.8, 5.4, 12.0 s |
| 10, 19, 10 | 0.6, 0.6, 1.3 s | 6.4, 6.2, 8.0 s |

An [earlier trial](fleet-density.md) had rejected the idea, because it looked only at the whole recovery. That gains little:
the neighbors share the machine, so their End-of-RIB comes later. An edge router with 58 full feeds gained nothing there.

**Decision.** A processor starts at nice 11, just below its cards, and lowers itself to 15 when they have converged. That
order needs no privilege. Only a processor that resigns must raise its priority again, and it stays at 15 if it may not.

Old and new code alternated three times on 6 cores of a quiet guest, with one kill in each run:

| | `fd45c9c` | `67e1243` |
| --- | --- | --- |
| Last End-of-RIB to converged cards | 1.54 to 1.91 s | 0.73 to 0.92 s |
| Recovery | 5.14 to 5.22 s | 4.61 to 4.93 s |
| Longest probe gap | 12 to 16 ms | 9 to 22 ms |

**Risk.** Without a real-time priority, forwarding is now 11 nice levels above a recovery instead of 15. One unprivileged
[audit](independent-audit.md) with saturated CPUs had a delay of 55.6 ms, on a machine with much other work. It was not traced.
`scenarios/random.yaml` also failed P1 once as root, with a delay of 62.5 ms and 50 ms of steal time. On 4 CPUs each, beside
one another, it then failed 2 of 8 completed runs, with gaps of up to 90 ms. Release 0.2.0 failed 1 of 8, with 59 ms.
