# Checking the first AS

**Problem.** An eBGP neighbor could announce paths that do not start with its own AS. RFC 4271 section 6.3 permits a check,
RFC 7606 section 7.2 treats a failure as a withdrawal, and route servers fail it by design.

**Rejected, not deleted.** Such a route is stored like a loop. `show route` gives the reason, and a change of
`enforce_first_as` needs neither a reset nor a refresh.

**The default.** It was first on (caec6ba). Release 0.1.0 rejects the unknown key, so nobody could turn it off before an
upgrade, and a route server's routes would have been lost from the switchover until the next commit. It is now off, and
the examples turn it on.

**On again.** With the check off, an eBGP route with an empty AS_PATH won selection, matched `^$` and was exported to
transit as the router's own. That is a leak under the default config, which outweighs the upgrade step. Release 0.3.0 knows
the key, so a route server can get `enforce_first_as: false` before the upgrade. One trap: to 0.3.0 that value is the
default, so a commit that only adds it to a neighbor reports "No changes" and stores nothing. It must change something else too.
