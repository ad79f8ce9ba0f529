# A prefix stayed advertised after it had left the FIB

**Found in** the project's own records: `recovery-mode.md` accepted it as a trade-off.

**Symptom.** During a recovery, a withdrawal waited 9 s for an unrelated table transfer, and neighbors sent packets into a black hole.

**Cause.** Every withdrawal was held, because a pending transfer might bring a replacement.

**Fix.** The standby holds every path in both modes (`standby-paths-in-both-modes.md`). The successor knows which neighbors have the prefix, and holds nothing.

**Failed attempts.** Each of these withdrew prefixes that had a route throughout, which breaks P2.

1. Withdrawing every prefix that leaves the FIB fails `rib.TestSimulatedTakeovers`. A slow third neighbor may have it.
2. Doing so only without a backup port (`357ff92`) passed the test of this bug. An independent tester, a model, then showed two route reflectors
   with two paths on one port (`record/TestSecondPathOnSamePort`).
3. Limiting that to eBGP neighbors with a port to themselves still needed an exception in the simulation, for a prefix that moves to
   the slow neighbor during the outage. It was undone, and the tests were restored.

**No fix without tables.** Until its transfer ends, such a successor cannot tell whether the slow neighbor has the prefix. The two cases give it the same input and demand opposite output.

**Tests.** `record/TestWithdrawalDuringRecovery` and `record/TestSecondPathOnSamePort*`. `record/TestWithdrawalDuringRecoveryWithoutTables` passes since [the cards know whether another path exists](../card-annotations.md).
