# A trial connection read nothing during a hold

**Found by** an independent tester, a model. It is a regression of `c76a1c2`.

**Symptom.** A connection that the neighbor closed during a hold was established afterwards, and its routes were advertised past the grace period.
FRR ended a trial connection whose table exceeded the socket buffers, because its output made no progress. A neighbor with such a timer that also
runs BFD only while established never got the link back.

**Cause.** The reader waited at the first UPDATE, so it saw no close, NOTIFICATION or hold timeout.

**Fix.** The reader continues, and stores whole messages until the connection is established. A message that ends the connection is handled at once.

**What remains.** Beyond 256 MiB the reader still waits. From reading the code: a card retains at most 16 MiB, and only from the establishment on,
so a crash during the import of the stored messages resets that connection.

**Cost.** The memory for those messages, for up to 60 s.

**Tests.** `router/TestTrialClosedDuringHold`, `router/TestTrialWithSendHoldTimerRecovers` and `router/TestTrialReadsLargeTableDuringHold`.
