# The lab misjudged three combinations of faults

- **Found by:** an independent tester, a model.
- **A card's degradation excused a reset on a healthy card** if the same card had a second fault, or the session had a soft clear. Any concurrent fault counted as one of another process. Faults of the same cards no longer do, and a session's own fault counts only beside an impaired processor. Test: `checker.TestDegradationExplainsOnlyTheResetsThatItConcerns`.
- **The lab waited for an End-of-RIB that never comes** after `no_graceful_restart` had healed. It read the neighbor's current behavior, and now reads the OPEN of its session. Test: `fleet/TestLabHealedNeighborWithoutGracefulRestart`.
- **A takeover during a slow resend failed P2** for a correct router. The routes that were resent before it are stale only from the takeover on, but the checker knew one deadline. Accepting a withdrawal after either deadline would hide a router that moves the first one, so it was not built. Each `connection_lost` event now has the seed and position of its unfinished transfers, from which the checker derives the resent prefixes. Only those, and prefixes that changed during that connection, get the later deadline. Tests: `checker.TestOnlyResentRoutesHaveTheDeadlineOfTheTakeover`, which also has a router that moves the first deadline and one that misses the second, `workload.TestTransferredIndexesMatchTheEncodedRoutes` and `fleet/TestLabTakeoverInSlowResend`.
- **Cost:** None for the router.
