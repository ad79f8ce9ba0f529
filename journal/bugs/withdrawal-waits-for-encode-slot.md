# A withdrawal could wait for an encode slot

**Found by** CI, as a rare failure of `rib.TestWithdrawalWaitsForNoEncodeSlot` with the race detector.

**Symptom.** While other streams held every encode slot, a neighbor got a withdrawal only when one became free.

**Cause.** Two members of an update group both tried to claim the withdrawals. The loser found the winner's batch in its queue, not yet encoded, and went
to wait for a slot. The end of that encoding wakes nobody.

**Fix.** A stream without a slot looks at its urgent queue again after its claim, and waits for the encoder as it does otherwise.

**Cost.** None measured.

**Test.** That test, repeated for 40 s with the race detector on 4 CPUs, failed 17 times before the fix and never after it.

## A hang of another test

In the same run `rib.TestPromotionDoesNotWaitForLongPass` hung for 9 minutes. That was a fault of the test. Its FIB sleeps in virtual time under the selection lock, and
that clock stands still while a goroutine waits for a mutex. The compactor did if it lost a race with the promotion. The test now keeps the compactor idle.
