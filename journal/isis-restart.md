# A router that returns without a FIB

**Problem.** The [independent audit](independent-audit.md), by a model, let a reflector's processors return after its grace period. Traffic between other routers then
lost 26 to 659 probes, for 60 to 260 ms, in three of three runs. I had assumed that the overload bit of a start covers this. It does not: the router's LSP from its earlier
life is still in every database, lists all its neighbors and has no overload bit. Each neighbor lists the new adjacency at once, and the old LSP passes the two-way check.
The new LSP came 200 to 300 ms later, since it begins at sequence number 1, must learn the old number, and then waited for the throttle of origination.

| Option | Assessment |
| --- | --- |
| The cards flood a prepared LSP when the grace period ends | It works with every neighbor, but not after a power loss. Not built. |
| A reverse metric in the hellos while the router starts | The cards would have to know that state, and FRR 8 ignores it. Not built. |
| The SA bit of RFC 8706 | It needs that RFC's helper on both ends. Not built. |
| **Replace the old LSP without the throttle**, once for each start (RFC 3277) | Built. It shortens the window with any neighbor, but does not close it. |
| **A neighbor keeps the adjacency out of its topology until the old LSP is confirmed or replaced** | Built. It closes the window where the neighbor runs nsfr, whatever the returning router runs. |

The wait applies only if the stored LSP lists this router and lacks the overload bit. After an ordinary link failure it no longer lists it, so the link returns as fast
as before. Otherwise the cost is one round trip. The router asks for the LSP with each round of CSNPs, so a lost packet costs 10 s and needs no timer of its own.
A successor does not inherit the wait, so a takeover in those milliseconds reopens the window.

The two changes were measured only together. The audit's `reflector-expiry` then lost no probe at the return.
