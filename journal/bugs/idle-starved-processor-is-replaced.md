# A starved processor without work is sometimes replaced

**Found by** a model that repeated the tests of starvation at ce570fe3.

**Symptom.** `record/TestLongStarvationKeepsEpoch` starves an idle processor for 45 s. In 1 of 3 repeats the standby took over, without a reset or a lost route.
The test had passed in both full CI runs.

**Cause.** Unknown, since the router's logs were not kept. The likeliest is f7c98ee5, which changed when [input counts as work](starved-processor-with-unapplied-input.md).

**Status.** Open, and no fix has been tried. The test is unchanged, and an expected failure.
