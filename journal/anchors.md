# Anchors that move

## Problem

A card owns the TCP connections of its ports' neighbors, which is why they survive a takeover. A loopback neighbor has no port.
At first one configured card owned all of these. While that card stayed dead, the router had no iBGP session, and after the grace
period no routes, although every other card could reach both reflectors.

All loopback sessions share one address and port 179, and all cards share one kernel. The question was which card gets a connection.

## Options

| Option | Result |
| --- | --- |
| One card for all, which changes when it dies | Simple, but one fault still restarts the sessions with both reflectors at once. |
| The card that accepts a connection becomes its anchor | The kernel's hash decides, so both reflectors often share a card. A reconnection would also leave the card that knows what the neighbor was sent. |
| A socket filter on each card's listener | The kernel picks the socket before it runs the filter, so the SYN is dropped. |
| A steering program for the `SO_REUSEPORT` group | It returns an index in the group, and those change whenever a card exits. |
| Only dial, and never listen | Two such routers cannot peer, and `passive` would be impossible. |
| **Every anchor listens with `SO_REUSEPORT`, and passes an accepted descriptor to the neighbor's anchor** | Chosen. MD5 and TTL checks stay in the kernel, and `transport` endpoints work alike. |

The active processor assigns the anchors, and the FIB's directory holds them. A successor therefore reads them back, and a takeover moves nothing.
A neighbor that may have a connection moves only when its card is lost. That is a local reset, so both ends retain the routes.
A card that returns gets no session back, since that would restart a healthy one.

The cost: a card that hangs still holds its listener, and swallows some incoming connections until the supervisor kills it.
The router's own connection attempts are not affected. Cards that anchor nobody do not listen, which keeps that case rare.

## Found on the way

- **Cards kept IS-IS routes forever without a processor**, and the checker excused it. They now expire with the grace period.
- **A card's crash cost 128 to 211 ms of traffic**, as much as a silent cut. The kernel releases each packet socket of a dead process
  in tens of milliseconds, and closed the fabric links only after those. With the processors' exit notifier it costs a few milliseconds.
  The first version (`ff4b1923`) gave every card the notifier's threads, which would have taken 400 routers past the limit of process IDs.
  Now a card starts it with its first Ethernet interface.
- **Overload bits cleared slowly**, because the settle time restarted at every SPF, and in a starting network there is always one.
  It now restarts only when a loopback neighbor becomes reachable. The cold start of 20 routers went from 14 to 18 s to 7 to 9 s.
- **A reroute of 1,212 ms** in one random run was suspected to be a missing alternate. Its record was lost. Repeating such runs showed long
  reroutes only after the cut of an eBGP exit, which waits for BGP, and the longest (898 and 947 ms) while that router's processor was paused.
  Cuts of backbone links took 142 to 169 ms.
- **The simulator** found three faults as soon as it had loopback neighbors (`faf493c8`, `36880a49`). A recovery kept a withdrawn recursive
  backup. A card logged the removal of an IGP route as a withdrawal for its neighbors. A standby that took over while loading withdrew
  the IGP's prefixes from neighbors that never had them.
