# An unresolved entry stayed on a port that had lost its next hop

**Found by** an independent tester, a model.

**Symptom.** During the recovery from the loss of both processors, a commit moved a port's IPv6 link to another port. An absent neighbor's prefix with that next hop still left by the old port, although a live path existed.

**Cause.** An entry from the cards names a port and no next hop. A commit revisited it only if the port's state changed. `e380efa` widened that to a port that the commit also renames, which keeps its ID if it keeps its BFD endpoint.

**Fix.** When a commit in a recovery changes or removes a port's peer in one family, the unresolved entries on that port count as withdrawn, and it ends as a backup port.
A successor does the same for each port that has no peer in a family, which covers a commit before the takeover.

**Remainder,** by reading. If both processors die between the storing of a commit that replaces a peer and its application, the successor cannot tell, because the cards' directory has no peer addresses.

**Cost.** One pass over the table for such a commit, and for each recovery of a router with a single-stack port. It was not timed.

**Tests.** `rib.TestRecoveryAbandonsAPortWhosePeerChanges`, `router/TestSplitOfPortInRecovery` and `router/TestSplitOfRenamedPortInRecovery`.
