# Flapping prefixes starved a slow reader

**Found by** two independent testers, both models. [The design](../export-priority.md) had accepted the risk.

**Symptom.** With 600 flapping prefixes, a reader of 30 kB/s had not received a new prefix after 90 s, and its session never
became protected. During a restart of the router, a slow reader deleted 233,594 of 300,000 unchanged routes at its timer.

**Cause.** A stream sent bulk changes only while it had no urgent one. Reading the code showed two more cases. End-of-RIB also
needed a moment without urgent changes. And a stream encoded its own backlog only when its queue was empty, which faster members
of its group could prevent with ordinary changes.

**Fix.** Precedence is strict for 2 s, the time within which an expired route must be withdrawn. After that, urgent and bulk
output get equal numbers of bytes, or bulk three quarters while the neighbor holds stale routes. A queue that has displaced a backlog is merged into it. A bulk chunk never overtakes an
urgent batch that was read earlier: that batch returns to the backlog and is read again. End-of-RIB waits for its routes, and
then only for the urgent changes up to that moment, which may have superseded some of them.

**Rejected.**

- Equal shares from the first byte would double the time of a mass withdrawal beside a transfer.
- An allowance of one table's worth of urgent prefixes would outlast a grace period of 30 s at 300,000 routes.
- Letting each bulk batch wait behind all older urgent ones keeps the order, but that queue grows with the overload.

**A failed attempt.** With `42fb801` alone, the restart still lost 9,319 routes. Bulk output forfeited its credit whenever the urgent
set was empty for a moment. With the credit kept, the transfer took about 27 of the 30 s at half of the reader's rate. A late transfer
loses routes and a late change does not, hence the three quarters.

**A wrong guess.** The first test of the interleaving was random, and passed with either of two ordering rules removed. Two
directed tests replaced it, and each fails without its rule.

**Cost.** Urgent changes that take a reader over 2 s arrive at half the rate, or a quarter in a restart, from then on, while bulk changes are pending.

**Tests.** `TestChurnStarvesNoTransfer` (no End-of-RIB before, in both cases), the two `TestInterleaved` tests, and the black-box
`TestSlowReaderGetsEveryChangeDuringChurn` and `TestUrgentChangesStarveTransfer`.
