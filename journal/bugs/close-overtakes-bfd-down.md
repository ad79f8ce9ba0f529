# A neighbor's close overtook its BFD Down

**Found by** an independent tester, a model.

**Symptom.** After a one-way cut, BIRD with `bfd graceful` signaled Down and closed its connection. The router retained the
routes of the dead link.

**Cause.** A card reads BFD packets up to 50 ms late, so the close came first, and the failure without the C bit then passed
for part of a restart.

**Fix.** A Down with the diagnostic "Control Detection Time Expired" that ends an Up session is a path failure even without
the C bit, since the neighbor's BFD was running. Comparing timestamps was rejected: the neighbor sends both at once.

**Cost.** Not measured.

**Test.** `bfd.TestTimeoutThatTheNeighborSignalsIsAPathFailureWithoutTheCBit`.

**A failed attempt.** `b50ce70` counted only a Down that arrived in state Up, so one lost packet defeated it, as a second
tester, a model, showed. Any Down with diagnostic 1 and the failed session's discriminator now counts. Test:
`TestLostBFDDownBeforeTCPClose`.
