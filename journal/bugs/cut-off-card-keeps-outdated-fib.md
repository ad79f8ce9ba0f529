# A card that was cut off from a starved processor forwarded with an outdated FIB

**Found by** an independent tester, a model, in [the fix](short-cut-of-starved-process.md) of `c51d6d7`. No release has it.

**Symptom.** The card signalled Down after about 55 s instead of 3 s, which was over 30 s after the processor had changed the routes of the other cards.

**Cause.** The card's 3 s left out the processor's starved time. That is harmless only while the processor changes nothing.

**Fix.** A reply to a probe carries the sender's FIB sequence, in four bytes that were unused. A card without the processor leaves service 3 s after
a programmed card is ahead of it. Only its own starved time is left out of that. It took 3.2 to 3.8 s from the change in four runs.

**Cost.** A short cut takes the card out of service again if the starved processor sends the others a batch, and then needs over 3 s to reconnect.
A card that is itself starved still lags for longer, as it does without a cut.

**Tests.** `record/TestLongCutOfSlowProcessor`, `TestAvailability` and `dataplane.TestOnlyACardWithALaterSequenceIsAhead`. The tester's version of the first
measured from the cut. It now measures from the change, whose time depends on when the processor runs.
