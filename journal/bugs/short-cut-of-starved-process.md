# A short cut took a card out of service while either end was starved

**Found by** an independent tester, a model, in [an earlier fix](starved-processor-loses-cards.md). Release 0.4.0 has it too.

**Symptom.** After a cut of 1.5 s between a card and the active processor, one of which lacked CPU time, the card signalled BFD Down and its routes were withdrawn.

**Cause.** Starvation was measured by the heartbeats of an open link. The cut closed the link, and the time that the starved end needed for a new handshake counted
in full. The card's 3 s for its service and for its BGP connections were wall time, as were the 3 s of both ends for the resumption of a relay.

**Fix.** Each heartbeat names the peers whose messages are late. Without a link, a process takes a peer as starved if all running processes that
reach it say so, and measures its own shortage by the gaps of its heartbeat timer. All of those timeouts use that clock. A twentieth of the reported time still counts, so a real cut ends the service.

**Rejected without being built.** Keeping the last state of the link misses a shortage that starts or ends during the cut. A completed TCP handshake does not show that the cut has healed if the path has a proxy.

**Cost.** While either end is starved, a card that stays cut off forwards with its old table for about 60 s instead of 3 s, and longer if it hardly runs itself. Its routes still end at their deadlines. A heartbeat has 8 more bytes.
With a starved processor, that [now ends](cut-off-card-keeps-outdated-fib.md) 3 s after a change of the other cards.

**Tests.** `record/TestShortCutOfStarvedCard`, `record/TestShortCutOfStarvedProcessor`, `record/TestLongCutOutlastsStarvation`, `TestAvailability` and `TestStarvationWithoutALinkFollowsTheReportsOfRunningPeers`.

**Open until [a starved processor yielded](../starved-processor-yields.md).** An independent tester, a model, added ten withdrawals a second to the short cut of a starved processor. Since `3a7f121` the card then left service in at least 6 of 12 runs, and at `cbe57c1` in 3 of 3.
The time for which its FIB is behind includes the processor's reconnection. `TestShortCutOfStarvedProcessorWithChurn` shows it.

**A failed attempt.** A card that was behind the others sent a SYN to the processor's fabric endpoint every 0.2 s. The kernel answers without the process, so a SYN-ACK counted as a healed cut, and suspended the 3 s.
That test then passed 5 of 5 runs, and `TestLongCutOfSlowProcessor` passed too. But a cut that blocked only the processor's own dials looked healed: the card forwarded with an outdated FIB for 28 s after the change.
By reading, so would any cut in a proxy that still accepts connections. A needless Down is the smaller fault, so `c190527` reverted `eb52414`. `TestBlockedDialsOfSlowProcessor` shows that case.
The evidence would have to come from the processor, without its slow path: for example a connection that its heartbeat thread keeps through the cut. That was not built.
