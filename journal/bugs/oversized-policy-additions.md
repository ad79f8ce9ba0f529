# A policy that added too many communities stopped all routing

**Found by** an independent tester, a model.

**Symptom.** After an accepted commit that added 100,000 large communities, the processors exited in turn. Another tester found that 400
of them on a route of 61,000 bytes kept selection busy for ever.

**Cause.** Each addition searched the list built so far, which is quadratic. The resulting best path exceeded 65,535 bytes, which looked like
a full store, so selection and compaction repeated.

**Fix** (`6d5fd2f`). A new config is refused if a term's routes would get more communities than an UPDATE holds. Terms that only add up for
some routes, and committed configs, are judged for each route: one that would reach 64 KiB is rejected. Large sets have an index.

A limit of 4,096 bytes was rejected, because sessions with extended messages can carry more.

**Cost.** Not measured.

**Tests.** `config.TestCommunitiesThatFitNoUpdateAreRefused`, `policy.TestSmallAndLargeCommunitySetsEditAlike`,
`rib.TestPathThatPolicyTakesBeyondRecordSizeIsRejected`. Black box: `TestOversizedCommunitySet`.

## What the first fix got wrong

An independent tester, a model, found two faults in it.

**A regression.** 55 terms that added the same 100 large communities rejected every route, because the check of a route summed the additions of
its terms. The sum is now only a filter: above the limit, the edits are applied and the result is measured. Such routes are edited twice
(cost not measured). Tests: `policy.TestAddedSizeExcludesDuplicatesAndRemovals`, black box `TestRepeatedAdditionsKeepRoutes`.

**A late limit.** Adding 5,000 large communities to 100,000 attribute sets delayed other neighbors by up to 55 s and took 9 GiB, because the limit of
best paths was checked only after a selection pass. Crossing it now interrupts the pass and resets the source. Other neighbors still wait
while the first 1.5 GiB are built (not measured). Tests: `rib.TestRecordLimitIsEnforcedDuringPass`, black box `TestLargeBestPathsSpareOtherNeighbor`.

## Other neighbors waited until the limit

On a slower host that wait exceeded the 20 s of `TestLargeBestPathsSpareOtherNeighbor`, in a full CI run at `bc58da1`. A patched build traced the other neighbor's routes, and showed three waits in turn:

| Stage | Cause | Fix |
| --- | --- | --- |
| Selection | Rounds and turns were bounded only by a count of prefixes. One turn of 31,511 took 18.7 s. | Both end after 0.2 s, batches shrink with the measured cost, and a pass that exceeds that time counts as long. The wait was then 0.1 to 0.3 s. |
| Encoding | A batch was encoded in the order of its records, so its time limit deferred the newest. | Records over 512 bytes come last, by size. |
| Output | The stream wrote its buffer only when that was half full or the stream idle. The large routes fit no UPDATE, so neither happened. | It is also written after 50 ms. |

The test still failed in most runs after each of the first two fixes. With all three it passed 7 of 7 runs on 3 CPUs.
**Cost:** two clock readings for each batch of selection, and one for each step of export. Not measured.
