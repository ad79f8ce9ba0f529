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

**A failed attempt.** `571cf85` refused a commit unless its ports and neighbors, the current ones and the reserved ones all had IDs of their own.
A tester, a model, showed that this refused the renaming of 1,000 ports, which release 0.4.0 accepted. Making the whole commit wait was rejected on paper:
a successor would have to wait too, for an evaluation without a bound.

**Fix.** A renamed port keeps its ID, since the entries still lead to the same next hop. No other reserved ID is reused. The layout omits the ports and neighbors for
which none is left, and the static routes through them. The rest of the commit applies at once, and the processor applies it again when the IDs are
released. A successor derives the same omissions from the directory.

**Cost.** An omitted port is missing from the status until then: 13 and 17 s in two runs with a policy of 1,500 terms over 2M paths, on 3 CPUs.
A successor that takes over before the cards have a renaming may treat those ports as replaced.

**Tests.** `TestNewPortsWaitForIDsAndRenamedPortsKeepTheirs`. Black box: `TestPortReplacementWithFewFreeIDs`, `TestRenamingOfEveryPort`,
`TestReplacementOfEveryPort` and `TestReplacementOfEveryPortWithCrash`.
