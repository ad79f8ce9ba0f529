# A neighbor whose deadline the cards had enforced was awaited for another grace period

**Found by** an independent tester (a model).

**Symptom.** No processor ran at an absent neighbor's deadline. The next one showed it as `Restarting`, and stayed in recovery mode for 110 s.

**Cause.** The cards removed its routes and its deadline, but left its session up in the directory.

**Fix.** The deadline of a neighbor that has not returned now ends its session on the cards, as it does on a processor.

**Cost.** Not measured.

**Test.** `fib.TestExpiryEndsTheSessionOnlyOfANeighborThatHasNotReturned`.
