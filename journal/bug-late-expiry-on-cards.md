# Stale routes outlived their deadline under a starved processor

**Found in** the project's own records.

**Symptom.** Under a processor that only sent heartbeats, the cards forwarded on expired routes for up to 30 s. Around a takeover it was 1.2 s.

**Cause.** A card could enforce a deadline only by changing its table. That takes it out of the FIB stream, discards the journal that a
successor needs, and lost the prefixes that had another path (`fib-stream.md`). So it waited.

**Fix.** At a deadline the card publishes a filter for its lookups, and leaves the table as it is. An expired entry uses its backup port if that is
valid, and otherwise yields to a shorter prefix. `show fib` shows the filtered table. The processor's sweep then applies as before.
An entry whose replacement may use the same port, or a port without a neighbor, waits 1 s for the processor.

**Still open.** A neighbor that has reconnected may have resent routes that no mark shows: always after the router's own restart, and otherwise until the
marks are installed. Hiding its entries would drop live routes, so the card still leaves them to a connected processor for 30 s.
Marking them in every recovery would rewrite the whole FIB twice, and was not tried. `record/TestUnmarkedExpiryUnderStarvedProcessor` is expected to fail.
The grace period also still starts at the detection of a failure: the neighbors' timers start then, and an earlier deadline would drop traffic that they rightly send.

**Cost.** Measured only together with the smaller nodes, in `bug-sparse-prefixes-exhaust-cards.md`.

**Tests.** `fib.TestExpiryEndsExactlyTheExpiredPaths`, `record/TestExpiryUnderStarvedProcessor`.
