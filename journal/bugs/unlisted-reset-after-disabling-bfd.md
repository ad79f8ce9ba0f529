# Disabling BFD reset sessions that the diff did not list

- **Found by:** an independent tester, a model.
- **Symptom:** A commit of `bfd.disabled` printed "Session resets: none", but BIRD and FRR reset.
- **Cause:** The diff assumed that a neighbor ignores AdminDown.
- **Fix:** The diff lists the port's sessions with that condition. The router still resets nothing itself, so the change stays hitless toward a neighbor that ignores AdminDown.
- **Cost:** Not measured.
- **Tests:** `router/TestDisablingBFDResetsOnlyListedSessions`
