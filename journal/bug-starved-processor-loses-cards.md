# A starved processor makes healthy cards signal BFD Down

**Found by** the project's own records ([the takeover wave](takeover-wave.md)). **It is narrowed, and still open.**

**Symptom.** During the takeover of a processor that lacks CPU time, cards leave service as "not programmed".

**Cause.** The processor's timeouts for a card expire while the answer is merely unread. It disconnects that card and programs the others, and the card leaves service 5 s later.

**Attempts.**

1. Those timeouts count running time (`7196874`). `TestStarvedSuccessor` then failed 4 of 15 runs. Two had cards out of service, which the read-back had disconnected because another was faster. Two had only BFD timeouts at the test's speakers, whose cause we did not find.
2. The read-back starts on a further card by running time too (`ff7b2c7`). The test passed 5 of 5 runs, but each still disconnected cards for that reason.

**What is left to try.** Let the slower reads finish instead of disconnecting their cards, and discount the processor's starvation in the card's 5 s.

**Cost.** A starved processor notices a stalled card later. Not measured.

**Tests.** `wait.TestRunningTimerOutlastsAPauseOfItsProcess`. The black-box test stays an expected failure.
