# The routes of a session that a commit resets met the new export policy

**Found by** an independent tester, a model, who read `3567717`.

**Symptom.** One commit removed a transit's IPv4 family and the export filter for its routes. A peer was sent up to 105,425 of them.

**Cause.** The tables changed first, and the session's reset flushed its routes later.

**Fix.** The commit itself deletes those routes and detaches the stream, also for a lowered `maximum_prefixes`. Its cost was not measured.

**Tests.** `rib.TestRoutesOfResetSessionGoWithItsCommit`. Black box: `TestCommitDoesNotLeakDisabledTransit`.

**A second case**, from one of 90,000 seeds of the simulator. A connection with the old settings was established after the tables had the commit, and before the session had it.
Its routes met the new policies until the reset, 0.4 s later. Such a stream is now detached when it opens.
