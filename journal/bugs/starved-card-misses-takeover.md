# A takeover resets the protected sessions of a starved card

**Found by** an independent tester, a model, in `fa39f45`. Release 0.4.0 has it too. It is fixed: [a late card joins later](../late-card.md). The rest of this entry precedes that.

**Symptom.** The active processor crashes while a card's slow path lacks CPU time. A neighbor on that card without graceful restart loses all routes.
A withdrawal between the neighbors of two healthy cards takes 10.5 s.

**Cause.** The successor leaves out any card that reports 1 s later than the first, and cancels its continuations. It then lacks that card's
retained input, which may hold a replacement for a withdrawn route. So the recovery holds withdrawals for one stall timeout.

**A failed attempt.** With `c51d6d7`, the successor waited for each starved card with a protected session, for up to a quarter of the time to the earliest grace deadline.
The sessions survived, but [the neighbors of all other cards missed their deadlines](starved-card-stops-takeover.md), so we removed the wait.

**Not built.**

- Taking over without the card and continuing its sessions later is the complete fix. That card may hold the last FIB batches and input that the
  standby lacks, so the successor would have to freeze every prefix that this input may have changed, without knowing which.
- Sending the withdrawals at once would remove routes whose replacement is in that input.

**A switchover** has the same effect, and `ready` does not warn of it. A later tester, a model, found that. No fix was tried.

**Tests.** `record/TestTakeoverWithStarvedCard`, `record/TestSwitchoverBesideStarvedCard` and `record/TestStarvedCardDelaysNoOtherWithdrawal` are expected failures.
`record/TestTakeoverWithoutStarvedCardKeepsRoutes` shows that a neighbor with graceful restart loses no route.
