# A change of BFD timers failed a healthy link

**Found by** independent testers, which are models.

**Symptom.** BFD failed after a commit of `multiplier` from 1 to 3, and, with `bfd.interval` at 15 ms, when FRR shortened
its transmit interval from 50 ms. Over a round trip above 100 ms, the same happened with default timers whenever FRR
entered Up first.

**Cause.** A session with new timers joined the transmit group of those timers, whose next packet could be almost two
intervals after its own last one. And the neighbor's shorter interval counted from its Poll, while FRR keeps the longer one
until it has the Final, which a card can send 50 ms later.

**Fix.** A session whose timers change transmits at once. A shorter interval of the neighbor counts from its first packet
outside a Poll sequence. Reading the sockets more often was rejected, because it only narrows the window.

**Cost.** During a neighbor's Poll sequence, a failure is detected with its previous interval. Not measured.

**Tests.** `bfd.TestJoiningAnotherGroupDoesNotDelayTheNextPacket`, `bfd.TestShorterIntervalOfTheNeighborCountsAfterItsPollSequence`,
and the black-box tests `TestMultiplierCommitKeepsBFDUp` and `TestNeighborMayShortenBFDInterval`.

**The test was wrong.** It failed once in CI at 8% steal time. It blamed the router for any failure, although a detection time of 45 ms also ends when FRR is stalled that long,
and the log cannot tell which happened. It now captures the link. Only a round in which FRR was silent for the whole detection time, outside a Poll sequence, is repeated, and at most ten.
With the fix reverted it fails in round 3, and with FRR stopped for 70 ms six times it repeats two rounds and passes.
A reviewer, a model, found that my first version also accepted a silence that the router had outlasted. It no longer does.
