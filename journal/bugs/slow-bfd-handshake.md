# A long BFD interval ended a neighbor's graceful restart

**Found by** an independent tester, a model.

**Symptom.** With `bfd.interval` at 2 s or more, a restarted FRR got a Hard Reset 2 s after it had reconnected.

**Cause.** The session gives BFD 2 s for its handshake, but a BFD session that was not Up used the configured interval in
both directions.

**Fix.** Until it is Up, a session transmits every second and accepts a packet every second. A Poll sequence then sets the
configured interval.

**Cost.** One packet a second on a port that is down; not measured.

**Test.** `bfd.TestHandshakeIsNotSlowedByALongInterval`.
