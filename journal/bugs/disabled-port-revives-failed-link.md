# Disabling a port, a new local endpoint or a new interface put a failed link back into use

**Found by** an independent tester, a model, by reading. A fixer, also a model, reproduced it.

**Symptom.** A static route had left a link whose BFD failed. It returned to the dead link, and stayed there, after each of these:

| Trigger | Cause |
| --- | --- |
| The port is disabled and enabled | The card's own AdminDown cleared the failure, although it says nothing about the link. |
| A commit changes the local BFD endpoint | The card looked the history up by both endpoints. |
| The interface of a link-local port is created again, and no processor has recorded the failure | The card removes and adds such a port, and read its history from the directory. |

**Fix.** Only the neighbor's AdminDown clears a failure. A session with a new local endpoint inherits the port's failure and hold time, but not the
expectation to come Up, since the neighbor may not know that endpoint yet. The card collects its histories before it removes a port.

**A trap.** A retired session is AdminDown too, and shares the fast path's flag with its successor. With its failure kept, it would have diverted
the packets of a port whose BFD had just been disabled, until it closed. The flag therefore ignores a session in that state.

**Cost.** Disabling and enabling a port no longer ends the wait for a trial with a neighbor that runs BFD only while BGP is established.

**Tests.** `router/TestFailedLinkStaysDownAfterDisableAndEnable`, `router/TestFailedLinkStaysDownWithNewLocalEndpoint`, and those of `linecard/link_history_test.go`.
The third trigger has a unit test only.

**Regression.** A model that tested `b137cc5` found that a neighbor's AdminDown no longer ended the failure while the port was disabled, so a working link stayed down. A disabled session now applies that one transition.
`router/TestAdminDownOnDisabledPortEndsFailure` failed before. By reading, it remains for a card that restarts while the port is disabled.
