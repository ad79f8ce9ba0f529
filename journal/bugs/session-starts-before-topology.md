# A successor crashed if a session had an event at its start

**Found by** an independent tester, a model, first in 1 of about 250 random takeovers.

**Symptom.** The new active processor dereferenced a nil pointer, so one crash took both processors. It took a neighbor's deadline that passed
during the takeover, as in release 0.4.0, or since `076fec6` the close of a neighbor that is only a graceful restart helper.

**Cause.** The sessions were started before the topology was published, because the topology holds them. A session's first event could read it.

**Fix.** Creating and starting a session are two steps, with the publication between them. That also ends the moment in which a continued session was not paced.
Tolerating a missing topology at each reader, as two did, would have left the next reader to crash.

**Cost.** None is expected. It was not measured.

**Tests.** Black box, with 400 neighbors: `TestCloseInTakeoverKeepsSuccessor` and `TestExpiryInTakeoverKeepsSuccessor`. Both aim at a race. Before the fix they failed in 3 of 3 and 4 of 4 runs.
