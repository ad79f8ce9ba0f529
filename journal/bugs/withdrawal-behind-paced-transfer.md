# A withdrawal waited behind a paced table transfer

**Found by** an independent tester, a model.

**Symptom.** On a port with `bgp_bandwidth_mbps: 2`, a withdrawal arrived after 3 to 8 s.

**Cause.** Only the card's kernel paced the port. The export ran ahead until the socket buffers of the fabric and of the
neighbor's connection were full, and nothing overtakes those.

**Fix.** The processor also paces the session, and stays at most 250 ms and one write ahead of the port. The backlog then
waits in the RIB, where urgent changes go first.

**Cost.** The processor uses 98% of the port's rate, so that a queue drains after a stall. Otherwise not measured.

**Tests.** `processor.TestOutputStaysJustAheadOfAPacedPort`, and the black-box test `TestWithdrawalOvertakesPacedTransfer`.

## Withdrawals that only the export produces

**Found by** a second tester, also a model, who attacked that fix.

**Symptom.** A prefix got NO_EXPORT, a path that the export policy rejects, or its best path from the receiver. Its withdrawal
took 12 s, behind nearly all of 50,000 routes at 0.5 Mbit/s.

**Cause.** Selection chose the priority, and knew only whether the Loc-RIB had lost a path. Whether a change is a withdrawal
depends on the update group and on the member.

**Fix.** The publisher already exported changed routes for each group, to find those that need no UPDATE. It now does so after a
change of source too, and a rejected route becomes urgent for that group. That includes a commit's new export policy and a route
that fits no UPDATE. A member that becomes the source gets the prefix in its own urgent backlog, unless it is idle and the batch is small.
We did not make every change of source urgent: a table of better paths would then delay the real withdrawals.

**Cost.** One more policy evaluation for each group when a prefix changes its source. A publication still stops evaluating after
500 ms of CPU time, and its remaining routes are then bulk. A busy member can get a route twice if the source changes again at once.

**Tests.** `TestImplicitWithdrawalOvertakesTransfer`, in `rib` and as a black-box test.

## Large writes in the shared limit

**Symptom.** With 16 neighbors under `total_bandwidth_mbps: 2`, an explicit withdrawal took 8 s. The same tester found it.

**Cause.** Any quick write doubled the write size, even one of 50 bytes, and a resumed stream started at the maximum. Each stream
then queued 128 KiB in the shared token bucket, where nothing overtakes them.

**Fix.** Only a full write doubles the size. That alone would leave the streams that were fast before the others became busy, so a
paced session also limits a write to 250 ms of its share of the rate, or 2 KiB if that is more.

**Cost.** More writes and watermarks on slow links. Not measured.

**Tests.** `rib.TestWriteSizeFollowsTheLimitOfTheWriter`, and the black-box test `TestWithdrawalUnderTotalBandwidth`.
