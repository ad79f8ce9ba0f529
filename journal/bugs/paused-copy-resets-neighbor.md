# A standby that paused during its copy got a healthy neighbor reset

**Found by** an independent tester, a model.

**Symptom.** A neighbor with 10 MB of attribute sets and steady churn was reset at a limit of 24 MiB.

**Cause.** A copy pins the neighbor's sets, so replaced ones could not be freed, and the limit counted them.

**Fix** (`430f1fe`). A check of a limit revokes the pin. That copy fails and is repeated. Not counting the garbage would have left the
memory unbounded for as long as the standby does not read.

**Cost.** The session becomes protected later. It was not measured.

**Tests.** `rib.TestStalledCopyYieldsToMaximumAttributeBytes`. Black box: `TestPausedStandbyResetsHealthyNeighbor`.
