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

## Beside ordinary processes

At nice 11, three busy threads on each CPU left a recovery 3% of it, and `long/busy-host` failed with graceful restart.
The supervisor now moves the whole router up by 11 levels if it may. That keeps the order of fast path, cards and processors,
and puts the processors at nice 0. The recovery then took 7.7 s beside three threads and 11.2 s beside eight, in one run each.

- A fleet keeps its priorities, since 64 busy threads at nice 0 delayed an eight-core host's network by up to 119 ms. We did not measure that effect for one raised router.
- The lab keeps them too when its neighbors, at nice 15, share the router's CPUs.
- `long/starved-takeover` now meets its grace period, so it no longer tests what follows an expiry. With `NSFR_KEEP_PRIORITY=1` it converged 10 s after the CPUs
  returned, but failed: its limit on `fib_mismatch_count` includes the dump at the deadline, which had 84 late entries.
  `long/starved-past-grace-period` restores that starvation with 96 threads on each CPU, and limits only the final tables.

[takeover-wave.md](takeover-wave.md) has the rank of a copy to a standby, and a higher rank for recoveries that failed.
