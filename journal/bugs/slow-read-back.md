# A slow read-back took advertised routes out of the FIB

**Found in** the project's own records.

**Symptom.** Only one card had the last batch, and it sent its table at 20 KB/s. The successor took another card's table, and an advertised route lost its probes.

**Cause.** The cards that got furthest had 3 s for the whole transfer.

**Fix.** The 3 s now count from their latest data. Half of the grace period bounds the wait, so that a trickle cannot cost all routes.
Reading only the missing batches from the slow card would save the wait, but needs a journal on every card without nonstop routing. It was not built.

**Cost.** The recovery starts as late as that card's transfer ends. The test took 16.6 s, and its control 5.3 s.

**Test.** `record/TestSlowReadBack`.
