# A grace period started late if the neighbor's card died in a slow takeover

**Found by** seed 40 of the simulator at 296f0827 (`expired-entry`).

**Symptom.** The active processor and a loopback neighbor's anchor died together, and the successor lacked CPU time for 2.4 s. The neighbor's stale routes outlived
the grace period by 2.6 s.

**Cause.** A successor dates the end of a connection by the time at which the card read it. A restarted card knew no such time, so the period started when the successor asked.

**Fix.** A card that has had no connection to a neighbor reports an unknown one as ended at its own start. That is never too early. The start of the takeover
would be, if the card died after it.

**Cost.** None. The period still starts late by the time that the card took to restart.

**Tests.** `relay.TestConnectionOfPreviousProcessHasEndedByTheCardsStart`, and that seed with the fix applied: its deadline moved from 23.05 to 20.52 s.
