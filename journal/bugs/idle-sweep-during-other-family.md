# IPv6 routes were swept while their neighbor was still sending IPv4

**Found by** an independent tester (a model).

**Symptom.** After a takeover, a neighbor without graceful restart sent IPv4 for 5 s and then IPv6. Its IPv6 routes were deleted after 3 s.

**Cause.** A pause of 3 s stands in for such a neighbor's End-of-RIB, and each family measured its own pause.

**Fix.** An advance in either family counts for both. A neighbor whose UPDATEs wait for our own import is not idle either.

**Cost.** The family that is sent first is swept only 3 s after the other has ended.

**Tests.** `recovery.TestTransferIsNotIdleDuringTheOtherFamilyOrAnImport` and `router/TestIPv6RoutesOutlastIPv4Transfer`.
