# Merged TCP segments lose their CWR flag

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** With receive offload (GRO) on Linux 7.3, consecutive segments with CWR left the router without it, except the first.
  With Accurate ECN that flag is a bit of the congestion counter.
- **Cause:** `Segmentation.PutSegment` clears CWR in every later segment. That is right only for classic ECN, which the offload header marks with its ECN bit.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestMergedSegmentsKeepTheirCWRFlag`
