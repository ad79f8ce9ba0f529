# A drained exchange link keeps the traffic of iBGP paths

**Found by** a model that tested the fix of [next hops on an own subnet](loopback-next-hop-on-own-subnet.md).

**Symptom.** Two routers share an exchange, and the second keeps a member's next hop. After `drain port` on the first, it selects the
second one's path, and still forwards over the drained link. `--wait` fails at its timeout.

**Cause.** `findLoopbackPort` prefers the own link while that is up, drained or not. IS-IS also computes no route to a subnet that the
router advertises itself.

**Fix.** Open.

**Test.** Backbone: `TestDrainOfSharedExchangeMovesTraffic`.
