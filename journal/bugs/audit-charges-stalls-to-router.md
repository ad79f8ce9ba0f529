# The audit charged the hypervisor's stalls to the router

**Found by** the project's CI at `f7a2331`. In `pause-before-expiry` one probe was 50.4 ms late, and 9 s later 186 were up to 100.7 ms late. None was lost, and no processor was failing at either time.
The audit recorded no steal time, so **the cause of those two delays is not proven**. It is an [open lead](../open-leads.md).

**Cause of the wrong test.** The audit bounds the delay of every probe, which is more than P1 promises, and a hypervisor's stall is a stated limit of the design. It therefore failed a correct router whenever the CPU of a card stopped for 50 ms.

**Fix.** The audit reads each CPU's steal counter every 5 ms. It subtracts from a delay the time for which the counter proves a stall of the pinned CPU of that probe's ingress or egress card, and only if that is at least half of the delay.
Without steal time every verdict is as before, and no stall excuses a lost probe. `lab check` is unchanged.

**Failed attempts.** Two models that had not written the change checked it.

- The first version credited the steal time of any CPU of the router, dated a stall by a sample that could be late, and counted one tick too many. Synthetic counters let a router's own delays of 60 to 150 ms pass. It was rejected as weaker.
- The second read each card's CPU only at the end of a step, although a flooded card gives up its pinning meanwhile. Its samplers also allocated 8 MB a second with the garbage collector off. The second checker repaired both, and judged the result as strict toward the router.

**Wrong guess.** An interval of 40 ms between two probes of the failed run looked like evidence of a stall. A host without steal time has intervals of 24 ms.

**What remains.** A delay of the router passes if a proven stall of the same card covers half of it and leaves at most 50 ms. A stall of the prober's CPU or of a detour card still fails the audit.
No real stall occurred during the checks, so only the unit tests cover the subtraction.
A later run of CI did have a stall of that size: a real-time thread on one CPU woke 99 ms late, and that CPU's steal time grew by 110 ms at once.

**Tests.** `TestEachViolationFailsItsCheck` and `TestStallCoversOnlyProvenTime`. In the second check, all of 500 stops of a real card for 60 to 80 ms were violations.
