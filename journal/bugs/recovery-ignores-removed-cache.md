# A recovery ignores that a commit has removed an RPKI cache

**Found by** a model that tested the fix of the commit that removes a cache.

**Symptom.** One commit removed the cache, which changed the best paths, and opened an export. Both processors died right after the acknowledgment.
The recovery announced about 296,000 of 300,000 routes that neither revision sends.

**Cause.** `hasSameSelection` and `hasSameImportRules` do not compare the caches, so the installed sources count as those of the new revision.

**Fix.** Other caches count as other import rules for each neighbor whose policy matches `rpki`. The [first fix](cache-removal-precedes-policy.md) had overlooked that a
recovery compares revisions too.

**Cost.** A recovery just after such a commit waits for the resent routes before it advertises, as after any change of an import policy.

**Test.** `router/TestRecoveryAfterCacheRemovalDoesNotLeak`.
