# A neighbor that had waited for a port ID lost its routes in the next commit or takeover

**Found by** an independent tester, a model, as a regression of `6026fdc`.

**Symptom.** During a recovery, a commit replaced 600 ports and moved a neighbor to a new one. After its session had come up, an unrelated commit reset it, and a crash withdrew its routes.

**Cause.** It had been given a new source ID, while the directory still listed its old one as removed. The next layout found both, and took the higher.

**Fix.** A removed ID stays reserved, but belongs to no port or neighbor that has a current one. That has no cost.

**Tests.** Black box: `TestCommitKeepsSessionAfterWaitForPortID` and `TestTakeoverKeepsRoutesAfterWaitForPortID`.
