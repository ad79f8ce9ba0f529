# A deadline that started during a card's pause was late on that card

**Found by** a model that read the code.

**Symptom.** A neighbor restarted while a card was paused, and both processors were then lost. That card kept the stale routes past the deadline.

**Cause.** Deadlines travel as durations, so the time in the card's socket was added. A card that was fenced before it read its socket never got the deadline.

**Fix.** The processor repeats the running deadlines when a card reports a pause, and a card keeps the earlier of two. If the processor was lost
during the pause, the card takes them from the other cards, which it already asks for the time of that loss.

**Failed attempt.** Only shortening the card's own deadlines to those of the other cards changed nothing in the second case, because it had none.

**Remaining.** A card notices no pause below 0.5 s.

**Cost.** One directory batch for each report of a pause while a deadline runs.

**Tests.** `record/TestDeadlineStartsDuringCardPause` and `record/TestDeadlineAndOutageStartDuringCardPause`.
