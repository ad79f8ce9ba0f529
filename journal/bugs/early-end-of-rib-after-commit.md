# An export commit during a repaired transfer sent End-of-RIB early

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** The best feed failed during a paced neighbor's graceful transfer, and a commit then changed that neighbor's export. End-of-RIB followed at once, and the neighbor deleted 16,180 of 50,000 routes that both configs export.

**Cause.** A repair cancels its prefix's part of the transfer, so the marker also waits for the urgent changes. The commit postponed those until their evaluation, where they had neither their priority nor the transfer's position.

**Fix.** Until the marker has been sent, an urgent change that is postponed counts as part of the transfer. By reading, a route refresh during a transfer had the same fault for the prefixes that were pending for the
whole group. They now stay in the transfer too. That case has no test.

**Cost.** The marker can wait for the postponed routes: 0.5 s and their transmission. That was not measured.

**Tests.** `rib.TestEndOfRIBFollowsPostponedRepairs` and `router/TestExportCommitDuringRepairedTransfer`.
