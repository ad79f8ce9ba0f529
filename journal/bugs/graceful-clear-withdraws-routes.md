# A graceful clear withdrew the routes of a helper-only neighbor

**Found by** an independent tester, a model.

**Symptom.** `nsfr clear bgp ADDRESS graceful` printed success and withdrew every route of a default BIRD, FRR or
OpenBGPD, whose graceful restart capability lists no family.

**Cause.** The session judged its own clear by the rules for a restart of the neighbor: the family must be listed, the
Restart Time bounds the wait, and a second loss without the N bit sweeps. Only the F bit had an exception, and a second
clear before End-of-RIB lost that too.

**Fix.** A termination is *local* when this router ends the connection for a reason of its own. The routes then stay for
the grace period whatever the capability lists, and the next OPEN needs no F bit. An R bit still shows that the neighbor
has restarted meanwhile, unless it repeats one from within the neighbor's Restart Time. The command is newly refused in one
case, in which the neighbor would delete routes: it lacks the N bit, and still waits for End-of-RIB after a restart.

Refusing every neighbor that lists no family was the alternative. It would have made the command useless with default
configurations, although such a neighbor does retain this router's routes.

**Cost.** Not measured.

**Tests.** `session.TestRepeatedGracefulClearKeepsTheRoutesOfAnyHelper`, and the black-box tests
`TestGracefulClearKeepsRoutes`, `TestGracefulClearOfDefaultBIRD` and `TestGracefulClearOfHelperOnlyNeighbor`.

**A failed attempt.** `7dc06f4` treated every local restart as the neighbor's, with the grace period as its deadline.
A second tester, a model, showed that a dead link then stayed in use, and that Restart Time was ignored. Restart Time
now applies to each family that the capability lists. A link with failed BFD must carry an answer within 3 s (6 s with
`passive`), since a neighbor may stop BFD when the connection closes. Tests: `TestLinkFailureAfterGracefulClear`,
`TestRestartTimeAfterGracefulClear`.
