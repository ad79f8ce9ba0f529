# Keeping eight FIBs equal across a crash

**Problem.** After a crash in mid-batch the cards differ, and the new processor has no routes. It
must learn what is installed and which neighbors owe End-of-RIB, make the cards equal, and leave
forwarding alone. The session checkpoint cannot help, because it may be arbitrarily old.

## Reconciliation

| Option | Cost at 1M prefixes | Result |
| --- | --- | --- |
| Read all eight tables and send each card its difference | 8 x 9 MB and eight comparisons in every takeover | Not built. It needs a second mechanism for a card that starts empty. |
| Cards keep a log of recent batches, and the processor replays it | Small | Not built. A restarted or long-paused card still needs a snapshot, and a card that expired routes by itself is no longer on the log. |
| Read one table, compare digests, and send a snapshot where they differ | 9 MB. The read-back took 44 and 78 ms in the two baseline runs. | Chosen. One path repairs a takeover, a card restart, a gap and a cut. |

The processor applies the stream to a replica of its own, with the cards' code. That costs one
more FIB in memory, and in return a snapshot is consistent with the stream without any help from
the RIB.

## Stale marks and deadlines

Cards must flush at a deadline with no processor, so they must know what is stale.

| Option | Result |
| --- | --- |
| One deadline for each neighbor, which flushes all of its routes | Rejected by a counterexample. A neighbor restarts, resends everything and omits End-of-RIB. The helper switches over 1 s before the deadline, and routes that were resent long ago are flushed. |
| Mark every entry stale at the loss of a processor, and clear each mark when the route is resent | Rejected. A quiet switchover would rewrite 1M entries on every card. |
| Two deadlines, with marks at once | The first version. A neighbor's restart marks its entries, and its deadline bounds only those. The loss of a processor marks nothing, and its deadline bounds all routes of the neighbor. Right for one router, but in a fleet of 48 the kill of a reflector made 22 helpers rewrite about 700,000 entries twice on each of 8 cards. Probes were delayed by 116 ms, and 22 BFD sessions failed. |
| Two deadlines, with marks halfway | Chosen. Until half of the time has passed, the neighbor's deadline bounds all of its routes. The counterexample above needs a switchover so late that the routes cannot be resent, and by then the marks exist. The price: if both processors die in the first half, routes that were already resent expire at the neighbor's deadline. |

Deadlines travel as remaining time, so a step of the wall clock cannot move them. Each transfer
adds its transit time, so a replica keeps the earlier of the old and the new value.

## Wrong guesses

**"A card that the processor cannot reach is down."** With ordinary-priority load on the router's
two cores, the low-priority processor missed heartbeats for more than 1 s. One card timed it out
and was back 0.36 s later. The processor then declared that card lost, reset its sessions and sent
F=0, although the card had never stopped forwarding. That violated P1 and P2.

A related case had been fixed first: a processor that is being cut off sees its cards time out
one by one, and could withdraw the first card's routes through the others. That fix, a round trip
to the remaining cards before acting, did nothing for the stall. The present rule replaces it and
covers both. A card is lost at once only if no other card reaches it either, and otherwise after
3 s, when it takes itself out of service anyway.

**"At equal positions, the smaller table is the newer one."** The idea was that expired routes
must not come back. The independent audit found two ways in which one card expires everything
while it keeps the position of the others: it loses the processor between its first snapshot and
its settings, when its grace period is still zero, or it is cut off in a quiet network. The next
takeover would have copied its empty table to all cards. A card now offers no FIB until it has
settings, and ties go to the larger table and then the later deadline. Expired routes cannot stay
either way, because they carry their deadline with them.

**"1.5 s is enough for a connected processor to sweep."** With 1M best paths expiring on a busy
machine it was not. Each card removed the remaining 12,019 routes, for which the processor had 59
alternatives, and then needed a snapshot. 7,390 probes were lost. A card that races its processor
can only do harm, so it now steps in after 30 s, for a processor that hangs but still sends heartbeats.

**"A neighbor can be adopted as Restarting after our own crash."** Helpers reconnect with F=0,
since they did not restart. RFC 4724 would then have us delete their routes at once. Only a
neighbor that was itself restarting is adopted in that state. This one was caught on paper.
