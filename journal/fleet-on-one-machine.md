# The fleet's schedule on one machine

All runs are of `f7a2331`, on a virtual machine with 32 cores and under 1% of steal time. 400 full-table routers remain unproven.

## 80 routers at 1M prefixes

`examples/fleet-80.yaml` kept 60 to 90% of the CPUs busy. The 50 kills and 80 switchovers caused no violation. Both violations concern `edge-20`, which loses both processors until after its deadline.

| Violation | Trace |
| --- | --- |
| P2: two connections were still open 3.5 s after the loss | `core-0` logged the close of its connection after 1.17 s, as designed. The 58 emulated neighbors on the same cards recorded theirs after 2.7 to 3.5 s, just after a double burst. A card that has missed 1.5 s does not reset at all, so the lab was late, and not the cards. Where it waited was not traced. |
| P1: 10 probes were lost 120.1 to 121.3 s after the loss | The cards rightly stop at 120 s. The checker dates the grace period from the recorded close, less 1 s, so the late record moved its deadline. |

Neither is fixed. Dating the deadline from the fault would let a router that was paused expire 1 s early.

## Carrier policy

| Fleet | Result |
| --- | --- |
| The same 80 routers | Stopped in the cold start. With every CPU busy, 21 routers had their feeds after 292 s. |
| 24 routers at 200,000 prefixes on 8 CPUs | Overloaded: the lab estimates 8.1 cores without policy, a recovery took up to 131 s, and a poll 10 s. P4, P5 and BFD held, and both converged dumps were right. P1, P2, P3 and Advertisements were violated. |

In the second, the one violation of P1 was at the deadline, as above. The 103 withdrawals and 220 of the 252 duplicates came 80 s into the double burst, and the wrong entries were in dumps during a recovery or just after the deadline.
That fits late changes, but they were not traced one by one. Expired routes were withdrawn after up to 5.7 s.
