# A card whose pause outlasted a neighbor's whole restart kept its routes

**Found by** a tester, a model.

**Symptom.** A card was paused, a neighbor left, and both processors died. The card resumed after the neighbor's deadline, and kept the 1,000 routes that the others had removed.

**Cause.** Without a processor, a resumed card takes the running deadlines from the others. They had already cleared this one.

**Fix.** A family that is down on a card further along the same stream has expired. An equal position does not count, since that card may have expired its routes while it alone was cut off.

**Tests.** `record/TestDeadlinePassesDuringCardPause` and `fib.TestFamilyThatIsDownOnALaterReplicaExpires`.
