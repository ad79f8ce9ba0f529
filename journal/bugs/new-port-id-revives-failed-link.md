# A failed link returned to use when its renamed port got a new ID

**Found by** an independent tester, a model, as a gap of `916ac7d` and `9d0171c`.

**Symptom.** A commit renamed a port whose BFD had failed, and changed its IPv6 addresses. If the port also moved to another card or waited for an ID, a static route used the dead link.

**Cause.** The directory keeps the [history](card-restart-revives-failed-link.md) by ID. A renamed port kept its ID only with equal addresses, and only if the processor knew the previous layout.

**Fix.** A new port also takes the ID of a removed one whose history names one of its remote BFD endpoints. That needs only the directory.

**What remains.** By reading, a port that takes a name which still has an ID of its own gets that ID, and loses its history if it moves to another card in the same commit.

**Tests.** `router/TestFailedLinkStaysDownAfterWaitForPortID`, `router/TestFailedLinkStaysDownAfterMoveWithNewPortID` and `processor.TestPortWithSameBFDEndpointKeepsItsIDWithoutPreviousLayout`.
