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
A card's new process reports no failure until it has read the kernel's entries, so such a route can return briefly.

**Tests.** `TestNextHopThatDoesNotAnswerIsUnusable`. Backbone: `TestFailedExchangeMemberIsReplacedByAnIBGPBackup`, which now also checks the client's return.
`TestTakeoversWhileRouteServersChangeTheirNextHops` and `TestDailyJobsWorkAsPrintedAndSurviveTakeovers` failed with the fix, because their
next hops did not exist. Their networks now have those hosts, and their steps and assertions are unchanged.
