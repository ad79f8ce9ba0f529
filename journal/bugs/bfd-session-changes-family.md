# Adding IPv4 to an IPv6 port replaced its BFD session

**Found by** an independent tester, a model.

**Symptom.** On a port with explicit transports, a commit that only added `ipv4` sent AdminDown and started a new BFD session.
BIRD reset its BGP session in 7 of 12 runs, although the commit printed "Session resets: none".

**Cause.** The card stores the configured session under the port's primary family, and compared endpoints only within a family.

**Fix.** The session moves to the other family with its state, if its endpoints are the same. The cost was not measured.

**Tests.** `linecard.TestBFDSessionOutlastsAChangeOfThePrimaryFamily` removes and adds IPv4. `router/TestAddIPv4ToIPv6Port` uses BIRD.
