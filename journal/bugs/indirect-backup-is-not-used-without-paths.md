# A prefix was deleted although it had a route server's client or an iBGP path as its backup

**Found by** a model that tested 00381d8b.

**Symptom.** During a recovery without tables, a transit withdrew a prefix before the source of its backup had resent it. The prefix was deleted, where a backup on a
neighbor's own port would have taken over. The same happened on the cards when the transit's routes expired without a processor.

**Cause.** An entry does not name the source of its backup. Both places guessed it from the port, and only a port has a neighbor. We had excluded the other
next hops on the cards on purpose, because several neighbors can supply them.

**Open.** The attempt in b3aecece passed the tests below, and was reverted. In it, any kind of backup replaces a lost path while a neighbor that can supply it is valid.

- The processor also asks the loopback neighbors for a recursive next hop, and the route servers of the subnet for any host on it. If the guessed source
  ends its table without the prefix, the entry passes to the next neighbor that may resend it.
- A card names the candidate with the first stale deadline, so a wrong guess ends the entry early and never late. It used to name the highest ID, also on a shared port.

**Why it failed.** Seed 333 of the simulator at 014e3326 has two loopback neighbors. One withdrew a prefix for which it was the backup. The other could still have supplied that
recursive next hop, so the cards forwarded to the neighbor that had withdrawn it. A next attempt must drop a backup once the neighbor whose own address it is has
withdrawn the prefix. It must also allow for a loopback neighbor's next hop on the router's own subnet, which is not recursive.

**Cost.** During a recovery, a backup that its port's neighbor cannot resend is compared with each awaited loopback neighbor and route server. That was not measured.

**Tests.** `backbone/TestRecoveryMovesAPrefixToItsRouteServerBackup`, `TestRecoveryMovesAPrefixToItsIBGPBackup` and `TestDeadlineWithoutAProcessorSparesARouteServerBackup`.
One case each of `fib.TestExpiryReducesASetToALiveMember` and `fib.TestRecursiveBackupEndsWithAnyNeighborThatCouldHaveSuppliedIt` requires the deletion, and must change with the fix.
