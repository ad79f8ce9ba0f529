# A link-local session stayed down after its interface was recreated

**Found by** an independent tester, a model.

**Symptom.** The session returned about a minute after the interface did.

**Cause.** Go's package `net` caches the index of each interface name for 60 s, so the card bound and dialed with the
index of the deleted interface. The packet and BFD sockets already looked the index up themselves.

**Fix.** The relay looks the index up for each listener and dial, and passes it as a numeric zone.

**Cost.** A few netlink requests for each link-local dial; not measured.

**Test.** The black-box test `TestLinkLocalSessionReturnsWithInterface`.
