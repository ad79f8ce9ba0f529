# A paused card moved the deadline and brought expired routes back

**Found by** an independent tester, a model.

**Symptom.** A card was paused while both processors died. The next processor read that card, and gave its routes and its later deadline to all the others.

**Cause.** The card started the grace period when it resumed. Among cards at one position, the read-back prefers the larger table and the later deadline.

**Fix.** A card notices its own pauses of over 0.5 s and reports them on the control connection. Until the processor has echoed one, it counts toward the grace period.
A card's deadline can thus only be early, like that of a card that was cut off, so the latest one is right.
Taking the earliest deadline of all cards was rejected on paper: one cut-off card would then expire everybody's routes.

**Cost.** Four wakeups a second on each card, and a new frame type. Not measured.

**Tests.** `cardlink.TestPauseCountsUntilTheProcessorConfirmsIt`, `router/TestPausedCardMovesNoDeadline`, `router/TestPausedCardReinstallsNoExpiredRoutes`, `record/TestPausedCardRestoresExpiredRoutes`.
