# The loss of a processor during a long sweep reset every session

**Found by** an independent tester (a model).

**Symptom.** The active processor was stopped 450 ms into the sweep of 1M expired routes. The cards deleted the rest although each had another path,
and the successor could continue no connection.

**Cause.** A card left the sweep to a successor only until 1.2 s after the deadline, which had passed when it noticed the loss. Its own sweep took it off the FIB stream.

**Fix.** If a successor exists, it gets its 0.5 s from the loss, however late that is. The card takes 0.1 s to learn whether one does.

**Cost.** Routes that the lost processor had not swept can stay for that much longer.

**Test.** `cardlink.TestInterruptedSweepIsLeftToTheSuccessor`.
