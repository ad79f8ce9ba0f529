# A crash between the two sweeps of a second loss kept the IPv6 routes

**Found by** an independent tester, a model. The variant with both processors was found during the fix.

**Symptom.** A dual-stack neighbor without the N bit lost its connection again before End-of-RIB, and the processor died 4 to 40 ms later. The successor deleted the IPv4 routes, and kept the IPv6 ones until their deadline.
After the loss of both processors, 196,938 of 200,010 routes stayed.

**Cause.** The cards learned of each family's sweep only when it began. Only a successor with the neighbor's paths acted on that.

**Fix.** A session announces all sweeps of one event in one directory change, before it closes the connection. A successor without paths removes the marked entries of each announced family.

**Remainder,** by reading. A crash before the announcement keeps both families until their deadline, because a card does not tell who has closed a connection.
`TestCrashInSecondLoss` kills after a fixed 16 ms, which a stalled CPU can turn into that case, so it is a long test.

**Cost.** None. There is one directory change less.

**Tests.** `session.TestSweepsOfBothFamiliesAreAnnouncedBeforeTheFirst`, `router/TestCrashInSecondLoss` and `router/TestLossOfBothProcessorsInSecondLoss`.
