# After a commit in a recovery, a resent feed's changes wait for the full selection

**Found by** an independent tester, a model, as a regression of `17a0750`. **It is open, and no fix has been built.**

**Symptom.** Both processors die, and a feed resends. One commit changes its import and a third neighbor's export. Its later changes of AS paths reached a receiver with an unchanged export after 58 s.

**Cause.** A resolved entry keeps its pin in such a commit, and is withheld from all receivers if its source's import has changed.

**Why the commit stays.** Without it, that feed's paths are sent to a neighbor that neither config sends them to.

**What is left to try.** Withhold a resolved entry only from the receivers whose export has changed.

**Test**, as an expected failure: `TestChangeAfterRecoveryCommitIsExported`.
