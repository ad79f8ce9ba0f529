# A starved recovery keeps withdrawn routes for over 5 s after the deadline

**Found by** the project's own `scenarios/long/starved-takeover.yaml`, without nonstop routing. A standby with CPU time now [replaces that processor](../starved-processor-yields.md). The rest of this entry still holds for a saturated machine, but its test passes.

**Symptom.** In one run at `c51d6d7` on 3 CPUs, 1,682 of 8,198,536 FIB entries were wrong 5 s after the deadline. Neighbors also got 9,410 UPDATEs
for unchanged prefixes after their grace periods had expired, which we did not trace. The final tables were right. With nonstop routing, the scenario passed its one run.

**Cause.** We had assumed that the cards follow the deadline late, but the checker found no route that outlived it. The successor needed 46 s for
a recovery with a grace period of 20 s. The listed entries were routes that a cold start would not have. We infer that their withdrawals were still unread, and did not
trace the single prefixes. A processor that is starved between a neighbor's table and its withdrawals shows the same effect.

**No fix was built.** Only the processor parses UPDATEs, so a card cannot know which resent route has been withdrawn. It could meet the 5 s only by dropping all of that
neighbor's routes at the deadline, including the unchanged ones that it has resent, which the deadline must spare.

**Test.** `record/TestStarvedRecoveryLeavesNoWithdrawnRoute`, an expected failure.
