# One absent neighbor moved the prefixes of other transfers

**Found by** an independent tester (a model), from a lead.

**Symptom.** In a recovery without tables, one neighbor with 10 prefixes stayed absent while another's transfer took 17 s of 20 s. 900 unchanged
prefixes of the second moved to a worse path and back, and probes took the wrong port for 1.9 s.

**Cause.** The recovery decided for each neighbor whether its unresolved entries could wait, but then replaced those of all neighbors.

**Fix.** It replaces only those of the neighbors that will be late.

**Cost.** One pass over the unresolved entries for each late neighbor. Not measured.

**Tests.** `record/TestAbsentNeighborSparesOtherTransfer` and `recovery.TestAbsentNeighborMovesNoEntryOfATransferOnSchedule`.
