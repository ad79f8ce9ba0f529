# A scenario fails when the hypervisor stops a card's CPU

## Problem

CI failed `random`, `expiry-both-processors-dead` and `overlap-chain` at `e171376`, and kept too little output to say why. They passed all of 27 runs
afterwards, so **their cause is not proven**. They are among the scenarios in which P1 applies longest, to flows that cross the most cards. Three earlier failures
with a record were late probes without loss, during a measured stall or steal time ([idle loops](bugs/hypervisor-delays-probes-in-ci.md) had only lowered that risk).
A run has over 200 scenarios, and one stall of 45 ms in any of them failed it.

That test is wrong: it fails a router for time in which its card had no CPU. It already subtracts the stalls of the sender, so pauses of
the whole guest for 40 to 95 ms, every 1.5 s, passed 4 runs of 4. A loop that took one CPU for 45 to 90 ms failed 7 runs of 7, and only by P1.

## Options

| Option | Result |
| --- | --- |
| Repeat a scenario after a stall | Rejected. A rare bug would get a second chance. |
| Raise the limit, or run on fewer CPUs at once | The first weakens P1. The second doubles the run, and other tenants cause stalls too. |
| A second forwarding thread on another CPU | Not built. The stalled thread holds the packets that it has read, and a carrier's cards have no hypervisor. |
| Subtract the stalls of any CPU, as the diagnosis does | Rejected. [The audit's checkers](bugs/audit-charges-stalls-to-router.md) showed that a router's own delay can pass that way. |
| Judge the same record again, without the stalls of the CPUs to which the probe's own cards were pinned | Chosen |

`lab run` and `lab check` give the same verdicts and exit codes as before. `lab run` adds a line if the second judgment meets every expectation, and CI
then reports `stall`, with the evidence, instead of `FAIL`. No stall excuses a lost probe, a BFD failure or a failed step.
With the loop above and a monitor that was stopped as long, three runs of three ended in that line.
[An independent check](weakened-checks.md#stalls-in-scenarios) then narrowed the rule. It now requires steal time, which that imitation lacks.

My first imitation left the monitor running. It counts the wait behind another thread as load, so it measured no stall, and those runs failed as they should.

## What remains

A stall of over 100 ms can still fail BFD, and with it the scenario. The tests of the demo and the benchmarks make no such allowance.
CI now ends with the cause of each failure, so that the end of its output is enough.
