# A session that had just reconnected was reset beside a late card

**Found by** the simulator, and shown on the real programs by a model that tested 00381d8b.

**Symptom.** A neighbor reconnected while the standby lagged, and the router was `ready`. The processor died, the neighbor's card answered 2.6 s late, and the new session was reset.

**Cause.** The successor could not read the end of the previous connection's input from the late card. It did not know whether there was any, so it gave up the paths, and with them the next connection.

**Fix.** The lost input no longer ends the next connection.

- The record of a close has the offset at which the imported input ends. Usually the standby has all of it. 00381d8b ignores that field, and omits it.
- A later sweep makes the input irrelevant, like a flush.
- Otherwise the connection continues, and the prefixes that the input may have changed stay [frozen or without the neighbor's path](late-card-returns-a-withdrawn-path.md)
  until the neighbor has resent them, or until its End-of-RIB.

We rejected reading the earlier input once the card answers. It would have to be imported as stale paths beneath the newer ones, which needs a second way to import.

**Cost.** About 20 bytes in the record.

**Tests.** `record/TestReconnectedSessionOnLateCard` and `rib.TestPrefixesOfLostInputAreReleasedWhenResent`.
