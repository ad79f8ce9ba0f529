# An AdminDown was lost while the card forced Down

**Found by** an independent tester, a model.

**Symptom.** A neighbor removed BFD while the card was out of service, and the port stayed down for good.

**Cause.** A session that was forced Down ignored the neighbor's state, and the timeout then overwrote it.

**Fix.** An AdminDown ends a failure in that mode too.

**Cost.** Not measured.

**Test.** `bfd.TestAdminDownEndsAFailureWhileTheSessionIsForcedDown`.
