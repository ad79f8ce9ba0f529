# Unsent withdrawals waited for End-of-RIB after the loss of both processors

**Found by** a model that tested 00381d8b. The README had listed it as a limit.

**Symptom.** A neighbor had stopped reading when 20,000 routes were withdrawn. After the recovery it kept 8,192 of them until End-of-RIB.
It also kept every route that had gained `no-export` meanwhile.

**Cause.** The cards' [log of removals](../what-a-neighbor-holds.md) dropped its older half at 8,192 entries, whether or not those had been sent. It had no change of
a prefix that stays in the FIB. Two more gaps showed in the reading: an expired route left its own log after 5 s, sent or not, and the successor
dropped a repeated withdrawal if the prefix's entry was still unresolved.

**Fix.** The invariant is that a card keeps each change that may be a withdrawal until all of its neighbors that may hold routes have been sent it.
Such a change removes a route, or replaces its source or its fingerprint. The watermarks end that time, and no count does. Expired routes move to the same log.
The successor withdraws a listed prefix if the neighbor's export has no route for it, and for an unresolved entry decides when the route is known.

| Option for the log's size | Verdict |
| --- | --- |
| A larger constant | The same fault at another size, and a quiet card would always hold the maximum. |
| The sequence of each route's last change in its annotation | 13 MB more for each replica at all times, calculated, and the removals still need a log. |
| Trim by the watermarks, at 9 bytes for an IPv4 change | Chosen. A goroutine trims from 64 KiB on, without the replica's lock. |

A neighbor that stays behind could make the log grow with the churn. From 16 MiB on it therefore keeps at most two changes for each prefix and epoch,
which gives every neighbor the same list. The processors' replicas, whose logs nothing read, have none now.

**Limits.** A card that is restarted, or restored from a snapshot, lacks the changes that it has missed. A handover from or to 00381d8b starts with an empty log.

**Cost.** A neighbor that was behind at the loss is sent a needless withdrawal for each of those changes that its export rejects by the attributes. They alternate
with its table, and End-of-RIB cancels the rest. A card logs for an absent neighbor until the router's Restart Time and one hold time have passed.

**Found in the fix** by a reviewing model, by reading. A successor with the standby's tables sent those needless withdrawals too, although it knows what the neighbor holds.
It now takes only the removed prefixes from the log (`rib.TestPromotedTablesWithdrawNoLoggedChangeOfAFilteredRoute`). An absent neighbor had also kept the log for 4,095 s.

**Tests.** `record/TestManyUnsentWithdrawalsAfterLossOfBothProcessors`, `router/TestUnsentNoExportAfterLossOfBothProcessors`,
`rib.TestUnsentWithdrawalOfAnUnresolvedEntryFollowsItsRoute` and `fib/change_log_test.go`.
