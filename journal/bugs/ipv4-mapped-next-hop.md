# GoBGP's IPv6 routes on an IPv4 session were unusable

- **Found by:** an independent tester, a model.
- **Symptom:** With GoBGP's default next hop, no IPv6 route was selected.
- **Cause:** That next hop is the IPv4-mapped address of the session, which matched no port.
- **Fix:** It resolves to the dual-stack port with that IPv4 peer.
- **Cost:** Not measured.
- **Tests:** `router/TestDualStackSessionWithGoBGP`
