# The removal of a neighbor on a hung card delayed the whole commit

**Found by** an independent tester, a model.

**Symptom.** A commit removed the neighbor of a stopped card and changed another neighbor's export policy. That took effect after 5.3 s.

**Cause.** The tables changed only after the card had taken the removed neighbor's Cease, or after a timeout of 5 s.

**Fix.** The tables wait for 0.5 s at most.

**Open.** The commit's other session changes, the cards' settings and the next commit still wait for the timeout. The ending session
names its neighbor to the standby by address, so it must not overlap a new session with that address.

**Test.** Black box: `TestRemovalOnPausedCardDelaysNoPolicy`.
