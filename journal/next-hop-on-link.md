# An external next hop must be on the neighbor's link

**Problem.** A next hop resolved to any port with that peer. A customer could thus send its prefix's traffic out of a transit's
port, or into a loop. A model found it with `TestNextHopOnUnrelatedPort`. RFC 4271 section 6.3 calls that next hop incorrect.

| Option | Verdict |
| --- | --- |
| Replace the next hop by the neighbor's address | A route server would attract traffic that it does not forward. |
| Treat the UPDATE as a withdrawal | The path would be invisible, and a change of the setting would need a route refresh. |
| Allow it whenever `enforce_first_as` is false | Route servers would need no upgrade step. But one setting would silently grant a second, larger permission, which a route server on an Ethernet subnet does not need. |
| Keep the path as rejected, unless `enforce_link_next_hop` is false (**chosen**, eb61388) | `show route` gives the reason, and a commit applies without a reset. |

A link is the port's peer and, where other hosts share it, its subnets. Internal neighbors are exempt, because a reflector passes on
other routers' next hops. The check runs once for each attribute set, and only for a next hop on another port.

**Cost.** A route server whose clients are behind other ports loses its routes at the upgrade, until the setting is committed.
Release 0.5.0 does not know the key, so it cannot be committed beforehand.
