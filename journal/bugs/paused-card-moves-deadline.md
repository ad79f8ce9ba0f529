# A paused card moved the deadline and brought expired routes back

**Found by** an independent tester, a model.

**Symptom.** A card was paused while both processors died. The next processor read that card, and gave its routes and its later deadline to all the others.

**Cause.** The card started the grace period when it resumed. Among cards at one position, the read-back prefers the larger table and the later deadline.

**Failed attempt (20f790c).** A card notices its own pauses of over 0.5 s and reports them on the control connection. Until the processor has echoed one, it counts toward the grace period.
A card's deadline can thus only be early, like that of a card that was cut off, so the latest one is right.
Taking the earliest deadline of all cards was rejected on paper: one cut-off card would then expire everybody's routes.
Another tester, a model, showed the wrong guess: if all cards are paused, no card has the right deadline, and no neighbor's timer has started.
After a pause of 8 s in a grace period of 10 s, 1,000 live routes were withdrawn.

**Second attempt.** Each card starts a whole grace period and reports its unconfirmed pause. The read-back ranks it last if another card noticed
the loss during that pause. That alone was not enough: without a processor, a card that was paused for 5 s forwarded 4.9 s past the deadline.

**Fix.** In addition, a resumed card asks the other cards when they noticed the loss, and backdates its grace period to an answer that lies in its pause.
It asks once. If no card answers, its period runs from its resumption until a processor corrects it.

**Cost.** Four wakeups a second on each card, a new frame type and a new fabric service. Not measured.

**Tests.** `cardlink.TestSourceOrderAfterPause`, `router/TestPauseOfAllCards`, `router/TestRouterPauseBeforeCrash`, `router/TestPausedIngressCardWithoutProcessor`,
`cardlink.TestPauseCountsUntilTheProcessorConfirmsIt`, `router/TestPausedCardMovesNoDeadline`, `router/TestPausedCardReinstallsNoExpiredRoutes`, `record/TestPausedCardRestoresExpiredRoutes`.
