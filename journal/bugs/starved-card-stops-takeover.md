# The wait for a starved card stopped routing on all cards

**Found by** an independent tester, a model, in [the attempt](starved-card-misses-takeover.md) of `c51d6d7`. No release has it.

**Symptom.** The active processor crashed while one card lacked CPU time. A neighbor of a healthy card closed 2 s later, and its routes ended after 33 s
despite a Restart Time of 5 s. Another needed 26.5 s to reconnect, and a withdrawal took 29.5 s or more.

**Cause.** One wait preceded the start of every session. Its bound came from the grace deadlines in the cards' first summaries, and
ignored Restart Times, hold times, the timer of a confirmed commit, and every deadline that began during the wait.

**Fix.** The wait is removed, and a successor again leaves out a card that is 1 s late. The routes end after 5.0 s, and the neighbor reconnects at once.

**Rejected without being built.**

- Waiting only for sessions without graceful restart makes the fault rarer, but no shorter.
- A fixed bound would have to be under the 2 s within which an expired route must be withdrawn, and so would gain less than 1 s.
- Ending the wait at the first event of another neighbor would help only a router that receives no UPDATE.

**Cost.** [The earlier bug](starved-card-misses-takeover.md) is open again. It affects the sessions of one card, while this one kept stale routes of every neighbor.

**A lead, by reading.** A card that reports in time and is starved just afterwards still delays every session by the timeouts for its retained input, of 3 s each.

**Tests.** `record/TestStarvedCardDelaysNoOtherExpiry`, `TestStarvedCardBlocksNoOtherRestart`, `TestStarvedCardDelaysNoRollback`, `TestStarvedCardDelaysNoOtherClose`
and `TestStarvedCardExpiresNoOtherHoldTimer`.
