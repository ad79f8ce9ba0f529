# A resumed card that read its backlog first kept a late deadline

**Found by** seed 1617 of the simulator at 547d183d (`wrong-backup`).

**Symptom.** A card paused for 14 s just after a successor had attached, and that successor died at once. The other cards removed their routes at
the deadline. The next processor read the paused card, and gave its expired routes back to them for another 14 s.

**Cause.** The successor's deadlines waited in the card's socket, and so arrived 14 s late. A card [corrects that](paused-card-moves-deadline.md) from
another card whose loss lies in its pause. It took the pause to end when it noticed its own loss, which was 17 ms after it had resumed.
The others had noticed 5 ms after the start of the pause, and so 12 ms before the interval. The code was the same in 00381d8.

**Fix.** The interval runs from the start of the first unconfirmed pause until the card notices the loss.

**Tests.** `cardlink.TestLossIntervalCoversThePauseAndTheBacklog`. With the fix applied to 547d183d, all three cards of that seed expire together.
