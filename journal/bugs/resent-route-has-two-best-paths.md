# A resent route had two best paths

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** After an import commit during a recovery, `show route` listed a resent path and, beside it, a best one that was "not yet resent".

**Cause.** A deferred entry stays unresolved after its source has resent it, and the query added a path for each unresolved entry.

**Fix.** It adds that path only if no received one is the best.

**Test.** Black box: `TestResentRouteHasOneBestPath`.
