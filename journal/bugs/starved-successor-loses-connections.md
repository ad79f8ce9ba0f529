# A starved successor lost the protected connections

**Found by** the project's own records ([the takeover wave](../takeover-wave.md)). Independent testers, which were models, reduced it to one router, and found that a pause of the whole router during a takeover has the same effect.

**Symptom.** The standby lacked CPU time when the active processor died, and every protected connection was reset after 1 s.

**Cause and fix.** There were three causes. The black-box test failed after each of the first two fixes.

1. A card's 1 s ran whether or not a successor existed. It now runs only while none is alive (`2a8ecce`).
2. We had taken "alive" to mean elected, but a starved standby does not win in 1 s. A reachable processor that holds the config now counts, unless another card still follows the previous one. The card counts in steps, so its own pause uses up nothing (`7196874`).
3. The dead processor's replacement then won the election after 1 s, and had no tables. It now waits up to 10 s for a standby that a majority reaches (`2508019`). Our first attempt took that timeout from its config, which it does not have before it is elected, so the cards report it.

A late close would start a neighbor's restart timer late, against P2. A card therefore holds such a connection until its own deadline, and then sends a Cease. On a router without graceful restart, the routes wait for the successor as the connections do.

**Cost.** Routing can stand still for up to 10 s where a replacement would have restarted the sessions after 1 s. A standby that needs longer still loses them. `scenarios/long/takeover-wave.yaml` was not run again: the lab refused it on the 4 CPUs that we had, since it estimates 6.9 cores for the burst. A version with 10 routers on one CPU had not finished its cold start after 8 minutes.

**Tests.** `TestConnectionWaitsForALiveSuccessor` and `TestConnectionEndsIfNoSuccessorContinuesIt` in `relay`, `cardlink.TestRoutesWithoutGracefulRestartWaitForALiveSuccessor`, `consensus.TestReplacementOfTheActiveProcessorWaitsForALiveStandby`, and the black-box test `TestSlowSuccessor`.

**Found in the fix** by an independent tester, a model.

- The replacement outbid the standby in 4 of about 190 crashes, because the standby's own failed claim ended its wait. A new process now waits whichever slot the last epoch names. The machine's test covers that; the black-box test is `TestReplacementWaitsForAStarvedCandidate`.
- **Caused by the fix, and [since fixed](late-close-by-replacement.md).** A late replacement without tables closes the kept connections, which starts the neighbors' timers that late. If it dies too, they keep the routes past the cards' deadline. We considered three changes and built none. A Cease would withdraw routes within the grace period although the replacement is healthy. Keeping the connection until the deadline would stop a neighbor that we do not dial from reconnecting. Closing at 1.5 s would undo the fix, since a card cannot tell whether a stopped standby will return, and the old bug needs fewer faults. `TestLateCloseByReplacement` shows it.
