# A withdrawal waited behind a paced table transfer

**Found by** an independent tester, a model.

**Symptom.** On a port with `bgp_bandwidth_mbps: 2`, a withdrawal arrived after 3 to 8 s.

**Cause.** Only the card's kernel paced the port. The export ran ahead until the socket buffers of the fabric and of the
neighbor's connection were full, and nothing overtakes those.

**Fix.** The processor also paces the session, and stays at most 250 ms and one write ahead of the port. The backlog then
waits in the RIB, where urgent changes go first.

**Cost.** The processor uses 98% of the port's rate, so that a queue drains after a stall. Otherwise not measured.

**Tests.** `processor.TestOutputStaysJustAheadOfAPacedPort`, and the black-box test `TestWithdrawalOvertakesPacedTransfer`.
