# Wrong flags on MP_REACH_NLRI reset no session

**Found by** an independent tester, a model.

**Symptom.** The routes were treated as withdrawn, where RFC 7606 section 5.3 calls the attribute incorrect and resets the session.

**Cause.** The general rule for wrong flags also covered the two multiprotocol attributes.

**Fix.** Wrong flags on either give an Optional Attribute Error, as a wrong value does.

**Tests.** `router/TestWrongMPReachFlags` and `bgp.TestSessionReset`.
