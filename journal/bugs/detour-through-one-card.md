# A detour tried only one card

**Found by** an independent tester, a model.

**Symptom.** With the egress card cut off from the ingress card and from its own next card, every packet of that path was dropped.
So was the traffic of a restarted card whose next card had restarted too, without a processor. Every card showed `ready`.

**Cause.** The detour was always the card after the target. If that one could not reach the target, it took the target for dead. If it had
no ports yet, it dropped the packet.

**Fix.** A card that cannot deliver a detour passes it to its own next card, until each has tried. A restarted card does the same. A target
that no card hears is still replaced by the backup port at the first detour, so a dead card does not multiply the fabric's load.
Exchanging each card's set of cuts was considered and not built: paths without traffic are not probed, so the set would be incomplete.

**Failed attempt.** That fix alone (a65bc0a) assumed that the next cards form one ring. Another tester, a model, made two of four cards each other's
next card with three cuts, and every probe was lost. A card now passes a detour back to its sender only if it reaches no other card.
Four cuts still closed a loop of three cards, and all 243 probes of a test were lost.

**Final fix.** A detour is a depth-first search. From its second hop on, 16 more bytes hold the cards that have tried and the last ten of the way back.
It cannot loop, and reaches any connected card of up to eleven. On a larger chassis it can give up after backtracking ten cards. The first hop has the plain header, so the MTU is unchanged for one cut.

**Cost.** Each further cut is discovered only by traffic, which takes up to 1 s more. A packet may take four times as many hops as there are cards. Not measured.

**Tests.** `dataplane.TestPacketReachesAnyConnectedCard`, `router/TestDetourAroundFourCuts`, `dataplane.TestPacketSurvivesAnyTwoFaults`, `router/TestDetourAroundTwoCuts`, `router/TestDetourAroundThreeCuts`, `router/TestBackupPortAfterTwoCardRestarts`.
