# A returning card kept the deadline of its own cut

**Found by** an independent tester, a model, from a lead in the project's records.

**Symptom.** A card was cut off 12 s before a takeover, and returned during the recovery. It dropped routes 11 s before the other cards.

**Cause.** Deadlines travel as durations, so a replica keeps the earlier of two values. It also did so for a deadline of another event.

**Fix.** A replica that joins a stream keeps its own value only if that is within 1 s of the processor's. An epoch cannot identify the event, because
the cut and the crash both end the same one. The cost was not measured.

**Tests.** `fib.TestRebaseKeepsAnEarlierDeadlineOnlyWithinTheTransitTime`, `record/TestReturningCardAdoptsDeadline`.
