# A new port inherited the FIB entries of a removed port

**Found by** an independent tester, a model, as a regression of 65e3f95.

**Symptom.** One commit removed a feed with its port and added a costly import policy. Another, 3 s later, added a port whose
neighbor never connected. About half of 100,000 FIB entries then named the new port.

**Cause.** 65e3f95 bounded a commit's wait for the replacement of removed routes to 2 s. That wait was all that made the
removed port and source IDs safe to reuse.

**Fix.** The cards' directory records each removed ID with its name or address until every entry has been selected under the
latest config, so the reservation survives a takeover. A rollback gets the same IDs back. Any other port or neighbor takes a
reserved ID only if no other is left.

**Cost.** Two more fields in the directory. Not measured.

**Tests.** `TestPortIDReuseDuringEvaluation` (black box) and `TestRemovedIDsAreReservedUntilSelection`, which covers sources too.

## With no other ID left

Found by reading. With 1,000 ports, one commit replaced 31 of them and added a costly policy. 79,520 entries then named a new port.

The active processor now refuses a commit unless its ports and neighbors, the current ones, the reserved ones and those of a pending
rollback all have IDs of their own. It waits up to 2 s for reserved IDs. Waiting in the application of the commit was rejected on paper:
a successor would have to wait too, for an evaluation without a bound.

**Cost.** Such a replacement, or a rename of more than half of the ports, takes two commits.

**Tests.** `TestCommitIsRefusedIfItWouldReuseANeighborID`. Black box: `TestPortReplacementWithFewFreeIDs`.

**Open, and caused by the refusal** (`571cf85`). A renamed port counts as removed and added, so renaming 1,000 ports in one commit is refused
(`router/TestRenamingOfEveryPort`). The refusal stays, because a reused ID forwards to the wrong port. Letting a renamed port keep its ID has not been tried.
