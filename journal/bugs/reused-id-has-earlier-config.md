# A prefix that flapped during an evaluation leaked past the new filter

**Found by** an independent tester, a model, as a regression of `25e7b9e`.

**Symptom.** All 1,000 prefixes that a committed export filter had withdrawn were announced again under the old policy, with no fault.

**Cause.** The config of an outdated prefix is kept by ID. A returning or new prefix could get an ID that was free at the commit, or freed since, and with it the old config.

**Fix.** A prefix without a FIB entry is selected only under the current config. Every prefix passes that state when it gets an ID, so the reclamation needs no change.

**Cost.** A new prefix can wait behind a selection pass that must evaluate many others. That was not measured.

**Tests.** `rib.TestNewPrefixWithReusedIDFollowsTheCurrentConfig`. Black box: `TestFlapAfterFilterCommit` and `TestUpdateOrderUnderOverlappingCommits`.
