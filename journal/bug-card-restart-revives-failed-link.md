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
that a takeover while the card is down still revives the link.

**Final fix.** Each port report has the history of its BFD sessions: the failure, the hold time and the last return. The processor puts changes
into the FIB's directory, so every card and any successor has them, and a new card process reads them from its replica. A running hold starts again when BFD is Up.
A port whose BFD socket cannot be bound is now down, since nothing would detect its failure.

**Wrong guess.** A restarted card acknowledges the FIB before it reports its ports. Treating all of them as down meanwhile stalled the processor's simulation, whose cards
report none. Only those with a failure in the directory count as down.

**Cost.** One directory batch for each change of a link. Not measured.

**Tests.** `TestFailedLinkStaysDownAfterTakeoverWithoutCard`, `TestHoldDownSurvivesCardRestart` and `TestPortWithoutBFDSocketIsDown`.

**Three gaps.** A third tester, a model, revived the link after `36c18fa`: by a failure while the card was down, by one without a processor before the card's restart, and by renaming the port.
The history now also records that a session is Up. Such a session counts as failed unless it is Up again within 5 s of the card's return to service, and a renamed port inherits the history.
The tests are `TestLinkFailsWhileCardRestarts`, `TestLinkFailsWithoutProcessorBeforeCardRestart` and `TestFailedLinkStaysDownAfterRename`.

**What remains.** The link is in use for those 5 s. Two cases are expected failures, and no fix was attempted. A restart of all cards is a cold start without a directory, so the history would
have to be on disk (`TestFailedLinkStaysDownAfterRestartOfAllCards`). A card reads the histories only with its first settings, so a port that moves to it has none. The tester saw that in 2 of 3 runs,
but `TestFailedLinkStaysDownOnAnotherCard` passed 3 of 3, for a reason that was not found.
