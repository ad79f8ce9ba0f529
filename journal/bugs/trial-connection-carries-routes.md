# A trial connection carried routes over a failed link

**Found by** an independent tester, a model.

**Symptom.** A trial session was sent the table although its port was held down, so the neighbor sent traffic over that link. Its
routes with a third-party next hop were used for the 3 s of each trial.

**Cause.** The trial was an ordinary established session. Only the reachability of the next hop kept its routes out of use.

**Fix.** A trial completes the handshake, so the neighbor starts BFD, but stays in OpenConfirm here. The RIB, the directory and the standby
learn of it when the link is up. Until then [its input is deferred](trial-connection-reads-nothing.md), and nothing is exported.

**Not built.** Suspending one neighbor's import and export in the RIB would keep the connection protected, but needs a change of
export groups and a reselection on both processors for each trial.

**Cost.** No successor can continue a trial connection. With nonstop routing the router is therefore not `ready` during one: 3 s, or a
hold of up to 60 s. After a crash the next trial starts at once, and the hold starts again if the neighbor has stopped BFD.

**Tests.** `router/TestHeldDownPortAdvertisesNoRoute`, `router/TestTrialRoutesAreUnusable`, `session.TestTrialConnectionsLetANeighborStartBFD`
and `session.TestTrialResumesAtOnceAfterATakeover`. The last two replace tests that expected the Handler calls of the bug.
