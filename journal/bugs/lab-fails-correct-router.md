# The lab failed a correct router in three cases

- **Found by:** an independent tester, a model.
- **Symptom:** A run failed if a timed fault healed just before a dump, after a lowered `maximum_prefixes`, or with different `families` at the ends of a link.
- **Cause:** The wait before a dump excused a router whose fault then ended. The checker did not know limits as a cause of resets. The API showed the End-of-RIB of a family that was not negotiated as pending forever.
- **Fix:** A dump waits for faults that end within 3 s, and no timed fault heals during it. A session may be down while a commit has put its prefix limit below the size of the workload, or its attribute limit below the default. The API marks a family as `not_negotiated`.
- **Failed attempt:** b20be22 excused a session for any such limit, even one that its feed never reached, so runs that violated P1 and P2 passed. Another independent tester, a model, found that. An emulated neighbor's session is now excused only if it received a Cease that a limit can cause (`fleet/TestLabJudgesSessionBelowItsLimit`). A link between routers is still excused by the limit alone, since its NOTIFICATIONs are not recorded.
- **Cost:** A dump can start 3 s later, and a long one can prolong a timed fault. Not measured.
- **Tests:** `fleet/TestLabFaultHealsBeforeDump`, `fleet/TestLabLoweredPrefixLimit`, `fleet/TestLabOneFamilyAtOneEnd`

Another tester, a model, showed by reading that a link between two routers was still excused by a low limit alone. Never excusing
it failed a correct router, and any Hard Reset was still excused. [Both are fixed](lab-misjudges-limits.md).
