# Scattered host routes exhausted the cards' memory

**Found by** an independent tester, a model.

**Symptom.** 500,000 IPv6 /128 routes of one neighbor took 661 MiB on each card.

**Cause.** The FIB has a node for each octet, and even one with a single slot took 192 bytes.

**Fix.** A node with up to three slots lists them in one word, and takes 8 or 16 bytes. The test's cards now peak at 66 to 78 MiB. Fully random host routes, alone or in
small clusters, take under 144 bytes each, so `maximum_prefixes` bounds the memory: about 550 MiB a card at its default, by extrapolation.
Compressing only the path to a leaf was rejected on paper, because pairs of adjacent routes defeat it.

**Cost.** `BenchmarkLayout`, three alternating runs on a shared machine, together with the expiry filter: a uniform lookup went from 92 to 106 ns to 99 to 127 ns,
and an addition with its removal from 457 to 607 ns to 538 to 671 ns.

**Tests.** `fib.TestSparseHostRoutesTakeBoundedMemory`, `router/TestFIBSizeOfIPv6HostRoutes`.
