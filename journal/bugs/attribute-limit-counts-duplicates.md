# `maximum_attribute_bytes` counted duplicates

**Found by** an independent tester, a model.

**Symptom.** A neighbor that rotated through 5,000 attribute sets of 0.6 MB in total was reset at a limit of 16 MiB.

**Cause.** A table transfer whose first 4,096 sets are distinct stores the others without a search for equal ones.

**Fix** (`430f1fe`). A check of a limit merges equal sets before it judges. The neighbor's later sets are searched.

**Cost.** Only a neighbor that reaches a limit pays. It was not measured.

**Tests.** `rib.TestMaximumAttributeBytesCountsEqualSetsOnce`. Black box: `TestAttributeLimitCountsDistinctSets`, `TestAttributeLimitCountsDuplicates`.
