# A restarted card lacked the list of expired prefixes

**Found by** an independent tester, a model, from a lead in the project's records.

**Symptom.** A successor that read such a card did not withdraw a route that had just expired.

**Cause.** Only a replica that had applied the removals listed them. A restore ignored the snapshot's list, and so did a new processor's own replica.

**Fix.** Each adopts the list. That alone is not enough for a small table, which a restarted card gets from the journal, so a lost card's rebase carries the list too.
The cost was not measured.

**Tests.** `fib.TestRestoreKeepsTheListOfExpiredPrefixes`, `cardlink.TestRestartedCardLearnsTheExpiredPrefixes`, `record/TestRestoredCardHasExpiryLog`.
