# Stale routes outlived their deadline under a starved processor

**Found in** the project's own records.

**Symptom.** Under a processor that only sent heartbeats, the cards forwarded on expired routes for up to 30 s. Around a takeover it was 1.2 s.

**Cause.** A card could enforce a deadline only by changing its table. That takes it out of the FIB stream, discards the journal that a
successor needs, and lost the prefixes that had another path (`fib-stream.md`). So it waited.

**Fix.** At a deadline the card publishes a filter for its lookups, and leaves the table as it is. An expired entry uses its backup port if that is
valid, and otherwise yields to a shorter prefix. `show fib` shows the filtered table. The processor's sweep then applies as before.
An entry whose replacement may use the same port, or a port without a neighbor, waits 1 s for the processor.

**Second fix.** A neighbor that had reconnected after the router's own restart could have resent routes that no mark showed, so the card left all of them
to the processor for 30 s. Marking in every recovery would rewrite the FIB twice. The processor therefore marks the unresent entries only of a neighbor
whose End-of-RIB is late by a stall timeout, or by a quarter of the time to the deadline, and the card hides the marked ones at the deadline.
If even the marks do not arrive, it hides all of that neighbor's entries 1 s later. That can drop resent routes under a processor that is starved
throughout. Without that second, a healthy one would drop those of a neighbor that returns at the last moment.

**Remaining.** An entry has no room for the source of its backup, so the card cannot know a replacement on the same port, and still waits 1 s for it.
The grace period also still starts at the detection of a failure: the neighbors' timers start then, and an earlier deadline would drop traffic that they rightly send.

`record/TestStarvedProcessorDelaysNoExpiry` shows the second for unmarked entries, and is an expected failure. No fix was built. A card cannot tell a resent route from a stale one
without the processor. Skipping that second when the starvation clock runs would drop the resent routes of a processor that recovers within it, and would still miss a shortage that starts in the last 0.5 s.
Counting the second from the neighbor's return has the same fault, since it hides the resent routes earlier too. Marking at every return would remove the doubt, but reprograms the FIB in a quiet switchover. Neither was built.

**Cost.** Measured only together with the smaller nodes, in `sparse-prefixes-exhaust-cards.md`.

**Tests.** `fib.TestExpiryEndsExactlyTheExpiredPaths`, `record/TestExpiryUnderStarvedProcessor`,
`record/TestUnmarkedExpiryUnderStarvedProcessor`, `record/TestCardSparesResentRoutes*`, `fib.TestUnmarkedRoutesOfAReturnedNeighborEndAfterTheReplacementTimeout`.
