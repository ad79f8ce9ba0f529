# CI failed a correct router when the hypervisor delayed its probes

**Found by** the project's CI at `cbe57c1`: `f2-slow-senders` had a gap of 50.3 ms and lost no probe. The record showed a CPU stall of 30 ms, and 160 ms of steal time in 250 ms.
The audit had [failed like that](ci-omits-expiry-audit.md) before.

**Cause.** Since `e6f6e23` the race detector's tests ran beside the scenarios. Separate CPUs do not separate them on the host: the steal time of 8 virtual CPUs followed the load on the other 24.
Most of it is the wait of a halted virtual CPU for its wakeup. A token that passed between real-time threads on four CPUs showed that, in alternating periods of 5 s:

| Idle CPUs | Rounds | Over 5 ms | Over 10 ms | Over 20 ms | Steal time |
| --- | --- | --- | --- | --- | --- |
| Halt | 31,129 | 2,145 | 225 | 10 | 59 s |
| Run a loop at idle priority | 52,142 | 238 | 54 | 9 | 13 s |

Ten alternating pairs of the failed scenario, beside other work, had 112 s of steal time and gaps of up to 36.6 ms with halts, and 19 s and 29.3 ms with the loops.

**Fix.** The stages that bound the delay of probes share the machine with no other stage, and a loop at idle priority keeps each CPU from halting meanwhile.
No limit, workload or seed has changed, and no job is repeated.

**Rejected for the scenarios.** `lab check` promises that a stall changes no verdict, and repeating such a run would weaken the test. A hypervisor that stops a running CPU for 50 ms therefore still fails a scenario. [The audit](audit-charges-stalls-to-router.md) subtracts proven stalls.

**Result.** In the first whole run, at `865e883`, the audits passed and the scenarios without a fault of the router had gaps of up to 46 ms, except one.
`nonstop-second-kill` failed with a delay of 71 ms and no lost probe, during a measured stall of 52 ms and 140 ms of steal time. Most of the other long gaps came within the same few minutes, so a job now also waits to start while
steal time is high. What that gains is not measured. **These changes lower the risk, and do not remove it.**

**Cost.** The loops use the idle CPU time of those stages. The race detector's tests take their own turn, divided into four jobs.

**Test.** The stages themselves. `.ci/run` prints the longest gap of each scenario.
