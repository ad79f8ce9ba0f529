# A crash between the two sweeps of a second loss keeps the IPv6 routes

**Found by** an independent tester, a model. **It is open, and no fix has been built.**

**Symptom.** A dual-stack neighbor without the N bit loses its connection again before End-of-RIB, and the processor dies 4 to 40 ms later. The successor deletes the IPv4 routes, and keeps the IPv6 ones until their deadline.

**Likely cause.** The cards learn of each family's sweep only when it begins.

**What is left to try.** Announce the sweeps of both families before the first.

**Test**, as an expected failure: `TestCrashInSecondLoss`.
