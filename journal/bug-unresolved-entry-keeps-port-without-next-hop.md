# An unresolved entry stays on a port that has lost its next hop

**Found by** an independent tester, a model. **It is open, and no fix has been built.**

**Symptom.** During the recovery from the loss of both processors, a commit moves a port's IPv6 link to another port. An absent neighbor's prefix with that next hop still leaves by the old port, although a live path exists.

**Cause.** An entry from the cards names a port and no next hop. A commit revisits it only if the port's state changes. `e380efa` widened that to a port that the commit also renames, which keeps its ID if it keeps its BFD endpoint.
That commit stays, because it keeps a dead link out of use without any crash.

**What is left to try.** Stop awaiting the entries and backups of a port whose peer in that family changes, also when the commit precedes the loading of the FIB.

**Tests**, as expected failures: `TestSplitOfPortInRecovery` and `TestSplitOfRenamedPortInRecovery`.
