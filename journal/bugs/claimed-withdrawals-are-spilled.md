# An overloaded stream claimed its withdrawals and discarded them in a loop

**Found by** an independent tester, a model, as a gap of `bbec990`.

**Symptom.** With 60 costly export policies, repairs and new prefixes on 3 CPUs, single withdrawals took at most 0.4 s for the first 2 s, and then 4 to 8.5 s.

**Cause.** After 2 s of urgent work, bulk output gets a share. A stream without an encode slot claimed its withdrawals instead. Its next task chose bulk output again,
and returned the unsent batch to the backlog.

**Fix**, which the tester proposed. The stream sends the first chunk of that batch at once, so it is not spilled. The cost was not measured.

**Test.** Black box: `TestWithdrawalDuringRepairsAndAdditions`.
