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

**A moved port.** A card read the directory's histories only with its first settings. It now reads them for every port that it gets, and a port keeps its ID when it is also renamed.
`TestFailedLinkStaysDownOnAnotherCard` passed without the fix, probably because the previous card keeps the BFD endpoint bound for a few seconds. `TestFailedLinkStaysDownLongAfterMove` waits longer, and failed.

**A restart of all cards** lost the directory. The checkpoint now carries the histories, and a processor that finds no directory starts one from them. The first attempt read only the
processor's own checkpoint, and failed 3 of 5 runs in which the active processor restarted too, because its replacement won the election. Such a processor now asks the other one,
which delays a cold start without it by 1 s. A file on each card was rejected on paper: it would hold links down after an orderly restart of a whole network, and needs a working disk.
The tests are `TestFailedLinkStaysDownAfterRestartOfAllCards` and `TestFailedLinkStaysDownAfterRestartOfAllButStandby`.

**Swapped names.** A fourth tester, a model, swapped the names of two ports. Histories moved only from names that disappeared, and now follow the BFD endpoints.
The test is `TestFailedLinkStaysDownAfterNameSwap`.

**Long intervals, a regression of `86ac290`.** The same tester showed that a working link with a BFD interval of 2 s or more missed the 5 s. The new session already asks for a packet
every second, but BIRD and FRR come Up only after their old session has timed out, and another neighbor may keep its interval for the handshake. The history now records what the
negotiated timers add, and the timeout grows by that. A first version counted four intervals, which misses a large multiplier. Such a link that died with its card is in use for that long.
Both daemons still end the BGP session once at their own timeout, as with release 0.4.0. The tests are `TestSlowBFDResumesAfterCardRestart` and `TestBFDWithLargeMultiplierResumesAfterCardRestart`.

**What remains.** A link that fails during the restart is in use until the timeout. A restart of all ten processes is a fresh start, in which no session has been Up.
By reading, a port that moves to another card and takes an existing port's name in one commit starts without its history.
