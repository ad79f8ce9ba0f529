# With a password, a limit of one SYN a second made a working link count as dead

**Found by** an independent tester, a model, as a gap of `d7044f4`.

**Symptom.** After a takeover, a neighbor with a TCP MD5 password and that limit stopped BFD for 15 s. Its routes were deleted.

**Cause.** The [probe](silent-link-after-own-reset.md) alternated signed and unsigned SYNs for 1.1 s. A host ignores one of the two kinds, and the only SYN that the limit admitted could be of that kind.

**Fix.** A probe whose silence is decisive sends 11 consecutive SYNs of each kind. Sending only the kind that the calibration saw answered was rejected on paper:
the kind changes whenever the neighbor's speaker stops or starts listening.

**Cost.** The routes of a dead link with a password were withdrawn after 2.9 s in two runs, against 1.3 s without a password.

**Test.** `router/TestSignedProbeWithRateLimit`. Without the fix it depends on the limit's phase, and failed 2 of 3 runs.
