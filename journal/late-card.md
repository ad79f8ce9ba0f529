# A late card joins a takeover later

**Problem.** A successor left out any card that answered 1 s after the first. That [reset the card's protected sessions](bugs/starved-card-misses-takeover.md),
and held every withdrawal for 10 s. [Waiting for the card](bugs/starved-card-stops-takeover.md) had stopped routing on all the others.

**Decision** (`182f7e9`). A late card's input is input that has not been read yet. Its sessions continue on a relay whose reads and writes block until
the card answers, and the card gets no retention message until then, since that would reset them. A successor lacks two things without the answer.

| Missing | Options | Choice |
| --- | --- | --- |
| The watermark: what the neighbor has been sent | Keep the mirror's journal and resume the stream later. Or assume the start of that journal, which every protected connection has passed. | The assumption. It needs no second way to resume, and costs duplicates of the changes since the card's last report. |
| The input that the previous processor has applied and the standby lacks | Select from the older paths, which undoes that input for as long as the card is late. Or keep the prefixes that it may have changed. | Keep them. |

The earlier entry rejected the second choice, because the successor would not know which prefixes those are. It does: they differ from the mirror, and the late
neighbor is the source of the mirrored entry or of the selection. A prefix whose mirrored source has withdrawn it is selected at once.

At first the answer was checked against the assumptions, and the connection was closed if the neighbor was in a table transfer or the card's FIB was further than that of all others.
[A second decision](late-card-watermark.md) removed that check.

**Wrong guess.** The request first had no timeout at all. A simulation that blocks only the relay service then kept a session without input for ever. The request now fails
after 3 s in which both processes have had CPU time, like the resumption of a relay.

**Limits.** The successor still waits 1 s for the card, because it may have the last FIB batches. A kept prefix is missing from a table that is sent meanwhile, and is sent
once more when the card joins. It keeps its source even if a better path arrives. At first any path ended the wait, even a worse one, and the backup port was not updated without one. A session that restarts anyway does not join late.

**Tests.** `record/TestTakeoverWithStarvedCard`, `TestStarvedCardDelaysNoOtherWithdrawal`, `TestSwitchoverBesideStarvedCard`, `TestLateCardWithLaggingStandby` and `rib.TestLateInput*`.

**Found in it** by an independent tester, a model. A card whose link to the successor stalled for 1 to 3 s did not count as late (`router/TestStalledCardLinkInTakeover`),
and a card that woke in a new epoch could leave service at once. Both are fixed. One finding from 31 random episodes is open, and has no reliable test.
Once, a card without CPU time for 4.6 s reset both of its connections when it read the new epoch. The cause was not traced.

[A third decision](late-card-frozen-prefixes.md) replaced the rule for the kept prefixes.
