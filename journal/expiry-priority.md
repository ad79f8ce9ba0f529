# Late withdrawals after a missed deadline

**Problem.** Among 12 routers with 1M prefixes on 8 CPUs, a reflector's neighbors got withdrawals up to 6.4 s after a client's deadline. P2 allows 2 s.
[backbone-of-120.md](backbone-of-120.md#late-withdrawals-after-a-missed-deadline) has the first trials, which concluded that no rank keeps the promise.

## Where the time goes

The 8 s after IS-IS has lost the router have no idle time. Processors take 31 CPU seconds, and FIB updates on cards 11, of which the dead router's own cards take 5 to delete their tables.
A reflector's share of the first wave is only about 0.5 s. But in the second before the deadline its active processor got 80 to 160 ms: it runs at nice 15,
below every standby and card. Meanwhile the other routers' new paths queue up, and it must then handle both.

**Wrong guess.** I had blamed the order of selection, since later changes overtake a long pass. A profile of three reflectors has one sample of 20 ms in such a turn.
Selecting lost paths first would gain nothing, and was not built.

| Change, each with those above | Last withdrawal after the deadline |
| --- | --- |
| None | 6.1 s |
| [No export of reflected copies](reflected-copies.md) | 5.9 s |
| The lab at nice 0, as in every fleet of over 16 routers | 3.0 to 4.8 s in the earlier trials |
| Nice 0 from the deadline until the withdrawals are sent (abb14406) | 1.89 s, the worst of three expiries in one lab |
| **Nice 0 from the loss of the next hop, until 2 s after the deadline** (8d9ad551) | 1.07 s, the worst of the same three |

The earlier trials had stopped at nice 11, which only equals the standbys, and began at the deadline. Only the helpers have a deadline, so only they rise. The period is fixed because
P2 bounds it, and so no path through the code can leave a processor above its cards. A takeover that outranked them [failed](takeover-wave.md).

This applies only where routers share a machine, and needs the privilege to raise a priority. With two CPUs of its own, a reflector finishes before the deadline.
With 64 routers and 250,000 prefixes on 32 cores, the last withdrawal came within 0.12 s of the deadline, with or without the first change.

## What remains

One run stopped a reflector's processors instead, with a grace period of 60 s. Its seven helpers all rose to nice 0, above the lab, which had its default of nice 15 for so few routers.
The other site's neighbors recorded withdrawals up to 8.1 s after the deadline, which violates P2. No probe was lost. I did not trace it, or run it without the rank.
A rank cannot help when most routers of a machine have it, and it may have delayed the lab's reading.
