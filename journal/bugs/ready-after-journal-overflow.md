# `ready` stayed true after the cards' journals had overflowed

**Found by** an independent tester, a model.

**Symptom.** A full feed dropped while the standby lagged. A switchover was accepted, and restarted every session.

**Cause.** The processor went by the cards' last reports, which it requests only when the standby advances or a watermark is awaited.

**Fix** (`a51b20b`). The processor adds up the batches that the standby lacks in its own journal. Sessions are protected while those fill at most three quarters of a card's. A planned switchover programs no route between that check and the resignation.

**Rejected.** Continuing the sessions from a whole FIB instead of the journal. A card's FIB has no fingerprints, and no trace of a prefix that came and went.

**Cost.** Not measured. A crash while the standby is further behind still restarts the sessions, which the status then says.

**Tests.** `processor.TestProtectionEndsWhenTheJournalsOfTheCardsOverflow` and `redundancy.TestRoutingIsPausedFromTheCheckUntilTheResignation`; the black-box test `TestSwitchoverAfterLossOfFeed`.
