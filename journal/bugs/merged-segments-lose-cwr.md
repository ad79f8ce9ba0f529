# Merged TCP segments lost their CWR flag

**Found by** a model that tested 3eb33345.

**Symptom.** With receive offload (GRO), consecutive segments with CWR left the router without it, except the first. With Accurate ECN that flag is a bit of the congestion counter.

**Cause.** `PutSegment` cleared CWR in every later segment, which is right only for classic ECN.

**Fix.** It does so only if the offload header has its ECN bit.

**Test.** Backbone: `TestMergedSegmentsKeepTheirCWRFlag`.
