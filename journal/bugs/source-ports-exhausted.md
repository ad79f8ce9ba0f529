# 1,000 ports on one address exhausted the dynamic UDP ports

**Found by** an independent tester, a model, from a lead in the project's records.

**Symptom.** About half of the ports had no BFD session, and the card's API timed out during its retries.

**Cause.** Each port bound 16 GRE source ports and one for BFD, out of 16,384.

**Fix.** The ports of one local address on a card share the 16 senders. They then also share those sockets' send buffers. The cost was not measured.
A port whose BFD socket cannot be bound for another reason still stays up, as does one whose neighbor runs no BFD.

**Test.** `router/TestThousandPortsOnOneAddress`.
