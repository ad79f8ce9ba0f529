# A takeover around a neighbor's deadline deleted the routes that it had resent

**Found by** independent testers (models).

**Symptom.** A restarting neighbor had resent its routes, but no End-of-RIB. A takeover closed its connection, its deadline passed before it had
reconnected, and all of its routes were deleted.

**Cause.** The session spared resent routes only while it was established. It did not know that the adopted deadline had stale marks.

**Fix** (`349b7c4`). The session adopts that fact, and sweeps only the marked routes. The takeover's own deadline bounds the others. The RIB
does the same for adopted paths. The same gap made the session demand the F bit of a neighbor that was by then only our helper. It now does so only with the R bit.

**Cost.** Not measured.

**Tests.** `session.TestAdoptedDeadlineSparesResentRoutesUntilTheRecoveryDeadline`, `rib.TestDeadlineSparesAdoptedPathsThatWereResent`,
`router/TestDeadlineSparesResentRoutesAfter*` and `record/TestResentRoutesAtDeadline`.
