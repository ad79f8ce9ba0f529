# A card restart put a failed link back into use

**Found by** an independent tester, a model.

**Symptom.** A static route had left a link whose BFD failed. When that link's card restarted, the route returned and
dropped its traffic.

**Cause.** Only the card's memory held the failure. To the new process the session had never been Up, which is no failure.

**Fix.** The processor sends a card that was lost its last port report, before the settings. A session that had failed
starts as failed. The report is lost if the processor is replaced while the card is down, and the hold time of an unstable
link still starts anew.

**Cost.** Not measured.

**Test.** The black-box test `TestFailedLinkStaysDownAfterCardRestart`.

**A failed attempt.** `b50ce70` keeps the state only in the active processor's memory. A second tester, a model, showed
that a takeover while the card is down still revives the link. That is open, since the state must be replicated. Expected
failure: `TestFailedLinkStaysDownAfterTakeoverWithoutCard`.
