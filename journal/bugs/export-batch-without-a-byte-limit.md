# One large attribute set made the export allocate gigabytes

**Found by** an independent tester, a model.

**Symptom.** A neighbor with extended messages sent a million prefixes with one attribute set of 4 KB, in under 6 MB. The export to
a neighbor without extended messages allocated 9 to 14 GiB, and panicked.

**Cause.** Each UPDATE then holds one prefix. A batch was limited only in prefixes, and the prefixes of one attribute set were never
divided. Above 4 GiB, the 32-bit offsets of its messages wrapped.

**Fix.** The encoder stops at 8 MiB, and returns the remaining prefixes to the backlog of each member that queued the batch. They
precede the prefixes that became dirty meanwhile, so they cannot be displaced for ever.

**Rejected.** Estimating the size before the encoding misses what an export policy adds. Storing each attribute set once for all of
its UPDATEs leaves the same growth for many distinct sets.

**Cost.** The remaining prefixes are read and sorted again for each 8 MiB. The time was not measured.

**Tests.** `TestBatchIsBoundedInBytes` (20 MB queued before), `TestRIBMatchesModel`, whose small limits now include 120 bytes for a
batch, and the black-box `TestExportOfLargeAttributeSet`. The fix is `42fb801`.
