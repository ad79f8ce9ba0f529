# Checking the first AS

**Problem.** An eBGP neighbor could announce paths that do not start with its own AS. RFC 4271 section 6.3 permits a check,
RFC 7606 section 7.2 treats a failure as a withdrawal, and route servers fail it by design.

**Rejected, not deleted.** Such a route is stored like a loop. `show route` gives the reason, and a change of
`enforce_first_as` needs neither a reset nor a refresh.

**The default.** It was first on (caec6ba). Release 0.1.0 rejects the unknown key, so nobody could turn it off before an
upgrade, and a route server's routes would have been lost from the switchover until the next commit. It is now off, and
the examples turn it on.
