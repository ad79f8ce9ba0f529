# A late dial ended an established session

**Found by** an independent tester, a model.

**Symptom.** A session came up on BIRD's connection. Seconds later the router's earlier dial completed, and BIRD took it for a
restart. Lost SYNs caused that, as did a dial that waited for the end of an earlier connection.

**Cause.** Nothing canceled a dial, which the card runs by itself.

**Fix.** The card cancels a neighbor's dials when one of its connections is established, and starts none while that is open.
Canceling at the accept was rejected, since two routers that dial each other could then lose both connections.

**Cost.** Not measured.

**Test.** The black-box test `TestLateDialKeepsEstablishedSession`.
