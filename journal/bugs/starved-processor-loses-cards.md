# A shortage of CPU time took healthy cards out of service

**Found by** the project's own records ([the takeover wave](../takeover-wave.md)). We found the starved card while reading the other timeouts between cards and processor.

**Symptom.** During the takeover of a processor that lacked CPU time, cards left service as "not programmed" and signalled BFD Down. Conversely, a card whose slow path lacked CPU time still forwarded, but the processor declared it lost and withdrew its routes.

**Cause.** Each end measured the other by the wall clock. The processor's timeouts expired while a card's answer was merely unread, so it disconnected that card and programmed the others. The card allowed 5 s for a new connection, and the processor 3 s.

**Attempts.**

1. The processor's timeouts count its own running time (`7196874`). `TestStarvedSuccessor` then failed 4 of 15 runs. Two had cards out of service, which the read-back had disconnected because another was faster. Two had only BFD timeouts at the test's speakers.
2. The read-back starts on a further card by running time too (`ff7b2c7`). The test passed 5 of 5 runs, but each still disconnected cards for that reason.
3. Not built: letting the slower reads finish. It removes one reason for a disconnection, and costs a starved processor up to eight tables.

**Fix.** A process cannot measure another's running time, but the heartbeats show it: a starved process only repeats its last message. Each process sums, for each link, the gaps of over 500 ms between new messages. That covers a shortage at either end. The card's 5 s and 30 s and the processor's 3 s leave that time out. Each gap still counts for 25 ms, so a real fault is noticed even if every message is late. The processor's 15 s for a stalled restore now count running time as well.

**Cost.** A card that is both starved and unable to follow the FIB stream forwards with its old table for longer. Its routes still end at their deadlines. A stopped, hung or cut-off card is noticed as before, since its heartbeats end.

**Tests.** `TestAvailability`, `TestOnlyLongGapsOfAnOpenLinkCountAsStarvation`, and the black-box tests `TestStarvedSuccessor` and `TestStarvedCard`.

**Found in the fix** by an independent tester, a model: [a takeover left out a starved card](starved-card-misses-takeover.md), and [a short cut hid the starvation](short-cut-of-starved-process.md).
