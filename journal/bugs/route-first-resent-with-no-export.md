# A route that is first resent with `no-export` stays until End-of-RIB

**Found by** an independent tester, a model, as a lead, and reproduced. It stayed open until [the cards kept a fingerprint](../card-annotations.md). The rest of this entry precedes that.

**Symptom.** After the loss of both processors, a source resends a route with a new `no-export`. The other neighbors keep the old route until the router's End-of-RIB, which a silent neighbor delays.

**Cause.** The cards hold no attributes, so the first route of an unresolved entry [stands for the one before the crash](withdrawal-of-filtered-table.md).

**Why it stays.** The successor's state is the same whether the route had `no-export` before or not. Withdrawing every such route is the regression of that entry for a table that an import policy tags:
End-of-RIB came after the grace period. A fix needs the fingerprint of each entry on the cards, which hold 32 bits for a prefix.

**Test**, as an expected failure: `router/TestRouteFirstResentWithNoExport`.
