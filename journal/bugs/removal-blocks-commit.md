# The removal of a neighbor blocked its commit and the rollback

**Found by** an independent tester, a model, who read `3567717`.

**Symptom.** A commit that removed a feed and set a costly import policy was neither applied nor rolled back on time. At 1M prefixes the watchdog ended the processor.

**Cause.** It waited until the cards had no route of the neighbor, which takes the evaluation of every affected prefix.

**Fix.** That wait, and the one for a removed port, end after 2 s, and selection continues in the background.

**Cost.** After the 2 s, FIB entries can name a removed source or port until their selection. It was not measured.

**Test.** Black box: `TestRollbackOfRemovalDuringEvaluation`.
