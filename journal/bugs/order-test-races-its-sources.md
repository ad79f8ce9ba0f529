# The order test failed at its own start

**Found by** an independent tester, a model. It is a fault of the test, not of the router.

**Symptom.** `TestUpdateOrderUnderOverlappingCommits` reported a "wrong source" before its first action, in 6 of 75 starts with 4,096 prefixes.

**Cause.** All speakers connected at once. The first config prefers source 1 for one block, but the router rightly advertises source 0's paths if they arrive first.

**Fix.** Source 0 connects once the router has source 1's paths. The checks are unchanged. The tester then saw no failure in 75 starts.
