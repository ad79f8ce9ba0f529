# BFD at a planned stop

**Problem.** A stopped router let BFD time out. Its neighbor counted a fault of the link, and after a second restart within two minutes held the link down for 8 s.

| Option | Verdict |
| --- | --- |
| AdminDown | No hold, but RFC 5882 makes the neighbor ignore BFD. Its static routes would point at the stopped router. |
| Down, and then AdminDown | The neighbor counts the failure, and AdminDown then brings its port up. |
| Down with a special diagnostic | Right between two `nsfr` routers, but every other vendor counts a failure. |
| AdminDown with the diagnostic Path Down (**chosen**, c388317) | RFC 5880 section 6.8.16 names this pair for a path that is known to be down. |

An `nsfr` neighbor takes it as a failure that is no fault of the link: the port is down at once, and returns without a hold. A neighbor that ignores the
diagnostic sees no failure, and keeps a static route until the link or its own check fails.

The card sends three packets as soon as its fast path has ended, and does not wait for a detection time, which may be many seconds. If all are lost, the neighbor
times out as before. A card that exits with an error sends none, so a crash loop still earns a hold.
