# A BIRD without CPU time failed a test of the router

**Symptom.** `router/TestResumeAtHeartbeatTimeout` failed once on shared CPUs, in both of its BIRD subtests: one or two routes were withdrawn.

**Wrong guess.** We suspected the recent changes to takeovers. Most reproduced failures began before the first pause.

**Cause.** BIRD's BFD thread had the default priority, and sent nothing for the detection time of 150 ms. The router was right to withdraw the route.
A model ran 24 routers with 8 BIRDs each on 4 CPUs, beside bursts of busy loops, and captured the BFD packets:

| Router | BIRD's priority | Failed runs | BIRD's longest gap before a failure or the end | The cards' |
| --- | --- | --- | --- | --- |
| This version | Default | 4 of 8 | 98 to 143 ms | 51 ms |
| 0.5.0 | Default | 5 of 8 | 101 to 147 ms | 51 ms |
| This version | `SCHED_FIFO` 1 | 0 of 8 | 46 ms | 52 ms |

In 8 of the 9 failures the card declared the session down after 150 ms without a packet. In the other BIRD did, 7 ms after the card's last packet.
The original failure kept no logs, so it is attributed by its symptoms.

**Fix.** The test gives its BIRDs the priority of the cards' BFD, where it is permitted to. Its timers, pauses and limits are unchanged.
