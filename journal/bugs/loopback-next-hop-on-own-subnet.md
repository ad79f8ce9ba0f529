# A loopback neighbor's next hop on the router's own subnet was dead or unusable

**Found by** a model that tested 00381d8b.

**Symptom.** Two routers share an exchange, and one keeps a member's next hop. The other stayed bound to its own port after that had failed, although IS-IS
had a route. If it had no port for the member, the path was unusable.

**Cause.** A peer address won regardless of its port's state. Hosts without a port were looked up only on the neighbor's own interface, which a loopback neighbor lacks.

**Fix.** Such a next hop uses the router's own link while that is up, as a peer or an attached next hop, and otherwise the IS-IS route. The table records the ports on
which that choice has depended, and only a change of one of those evaluates the paths again.

**Options.** Always going through the other router needs no evaluation, but two routers on the exchange would send the packets to each other. Evaluating
at each change of any port would put a pass over the table behind every link failure.

**Cost.** When such a link changes, the paths of the loopback neighbors that have any next hop without a host route are evaluated again.

**Tests.** `TestLoopbackNextHopUsesTheOwnLinkWhileThatIsUp`. Backbone: `TestNextHopOfLoopbackNeighborOutlastsOwnExchangeLink` and `TestNextHopOfLoopbackNeighborOnOwnSubnetIsReachable`.
