# The default CI omitted the audit's expiry scenarios

**Found in** the project's own records.

**Failed attempt** (`e6f6e23`). The six scenarios ran in both modes, each job on 8 CPUs beside three others, and the short audit ran that way too.
In the one run, at `422da6d`, 3 of the 12 expiry scenarios and 4 of the 28 short ones failed P1: probes were delayed by up to 72 ms.
Every other verdict held. `bc58da1` then took them out of the default run without tracing the delays, which a reviewing model did not approve.

**Cause.** One of the other jobs was the race detector's, whose load [raises the steal time](hypervisor-delays-probes-in-ci.md) of all CPUs. The audit records no stalls, so that is inferred for the failed run.
With idle loops, and a real-time thread on each CPU that saw no stall of 12 ms, the same scenarios had a longest delay of 11.5 ms in 5.9M probes.

**Fix.** They are in the default run again, with unchanged limits, beside the other stages that time probes.

**Cost.** Two jobs of 9 minutes.
