# A long selection pass ended the standby

**Found by** an independent tester, a model.

**Symptom.** After the loss of a full feed whose alternative had 1,000 policy terms, the standby exited as stuck.

**Cause.** The watchdog counted finished passes. Only the active processor also counted FIB batches.

**Fix** (`3567717`). Each selected batch counts as progress.

**Wrong lead.** The black-box test still failed directly after the fix. The standby then died within 8 s, and the test passed once
`e21c4b8` had corrected the size of a mirrored entry.

**Cost.** Not measured.

**Tests.** `rib.TestSelectionReportsProgressWithinPass`. Black box: `TestLongSelectionKillsStandby`.
