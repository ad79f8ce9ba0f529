# The withdrawal of a route that the neighbor retained waited for End-of-RIB

**Found by** a tester, a model.

**Symptom.** A paced neighbor held 50,000 routes as stale after a graceful clear or the loss of both processors. A prefix that was withdrawn before it had been resent stayed there for 10.4 s.

**Cause.** A connection withdraws only what it has advertised. The exception, *displaced* prefixes, covered a takeover with tables, and one without only until its recovery ended.

**Fix.** A neighbor is a stale holder from every end of a connection that retains routes, and from every takeover, until its End-of-RIB or flush. A neighbor that is only a helper
is one from its flush, for the grace period (`router/TestWithdrawalWhileHelperIsDisconnected`). It is sent the withdrawal that a neighbor with the route would get, under the same hold, so a prefix that is merely unknown is not withdrawn.
The set starts empty with the first holder, and an overfull table drops its unused prefixes. Without that, a unit test showed that churn during one restart blocked all import.

**Regression** (`076fec6`), found by another tester, a model. All holders shared the displaced set, so while any neighbor restarted, each later holder was sent all earlier
withdrawals again, and a real one waited 15.7 s. A holder now keeps the prefixes that were present at the end of its connection, and only those of them that have no route precede its table
(`router/TestTransferRepeatsNoEarlierWithdrawal`, `router/TestWithdrawalOvertakesTransferAfterFlap`). That costs one bit for each prefix and holder.

**Rejected,** by reading. Passing the advertised set from one connection to the next does not survive the loss of both processors.

**Cost.** A stale holder can get the withdrawal of a prefix that it never had. The IDs of withdrawn prefixes stay allocated while there is a holder.

**Remainder.** Lost withdrawals and rejected routes were [fixed later](next-connection-forgets-sent-routes.md).

**Tests.** `router/TestWithdrawalOfRetainedRouteOvertakesTransfer`, `rib.TestStaleHolderIsSentWithdrawalsUntilEndOfRIB` and `rib.TestStaleHolderRetainsBoundedPrefixes`.
