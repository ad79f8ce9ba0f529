# A dead client of a route server was a black hole if the backup was an iBGP path

**Found by** a model that tested 00381d8b.

**Symptom.** The client stopped answering ARP, and the route server kept its routes. The card dropped the packets for as long as that lasted.

**Cause.** Only the card knew of the failure, and it does not use a recursive backup while the other routers still choose this exit.

**Fix.** The card reports the next hops that have left the kernel's probes unanswered, until they answer. The RIB treats them as down, so it selects
another path and tells its neighbors. That covers a client with a port of its own, a multipath member and a prefix without any backup alike.
A route server that does not answer itself keeps its clients' routes usable.

**The obvious fix was wrong.** Letting the card use the recursive backup would pass the test, whose two routers are adjacent. With a router in between
that prefers this exit, each packet would loop until its TTL ends, for as long as the route server keeps the route.

**Cost.** The port's report and the standby's list of ports have one more field, which 00381d8b skips. Without a processor, a recursive backup stays unused.
After a card's crash, the new process reports no failure until it has read the kernel's entries, so such a route can return briefly.

**Two faults of the first version,** which a model found by testing it. A handover reported no failure for a moment too, in 6 of 8 runs with a large neighbor table. The successor
now repeats the inherited report until it has its own (`TestHandoverKeepsFailedClientUnused`). And `ip neighbor flush` looked like a failure of every peer, because the kernel deletes
an entry through the state `NUD_FAILED`. Only the failure of an entry that is still managed counts now (`TestNeighborCacheFlushWithdrawsNoRoute`).

**Tests.** `TestNextHopThatDoesNotAnswerIsUnusable`. Backbone: `TestFailedExchangeMemberIsReplacedByAnIBGPBackup`, which now also checks the client's return.
`TestTakeoversWhileRouteServersChangeTheirNextHops` and `TestDailyJobsWorkAsPrintedAndSurviveTakeovers` failed with the fix, because their
next hops did not exist. Their networks now have those hosts, and their steps and assertions are unchanged.
