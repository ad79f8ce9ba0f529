# A prefix stayed advertised after it had left the FIB

**Found in** the project's own records: `recovery-mode.md` accepted it as a trade-off.

**Symptom.** During a recovery, a withdrawal waited 9 s for an unrelated table transfer, and neighbors sent packets into a black hole.

**Cause.** Every withdrawal was held, because a pending transfer might bring a replacement.

**Fix, in part.** An entry without a backup port shows that no other neighbor had the prefix at the crash. Its withdrawal is now sent at once.
A prefix whose backup neighbor is awaited keeps forwarding there, so holding its withdrawal causes no black hole.

**Failed attempt.** We first withdrew every prefix that left the FIB. `rib.TestSimulatedTakeovers` then failed, because a neighbor lost a prefix that had a route
throughout. If the best and the backup neighbor both withdraw a prefix, a successor cannot know whether a slow third one has it: the
32 bits of an entry are full, and selection does not track third paths. P2 has priority, so that withdrawal is still held.

**Wrong guess.** Two route reflectors can give two paths on one port, and so no backup (`record/TestSecondPathOnSamePort`, by an independent tester).
The source must therefore be an eBGP neighbor with a port to itself.

**Cost.** A prefix that moves from its only source to another during the recovery is withdrawn until the new source has sent it.

**Tests.** `record/TestWithdrawalDuringRecovery` and `rib.TestWithdrawalIsHeldOnlyIfAThirdPathMayExist`. `record/TestWithdrawalByTwoSourcesDuringRecovery`
shows the rest, and is expected to fail. Three tests of `rib` required the hold of a prefix without a backup port. `TestRecoveryRepairsLostSource` now
requires its withdrawal. `TestHeldWithdrawalIsDroppedWhenPathArrives` and `TestExpiryReleasesOnlyItsOwnWithdrawals` give it a backup port.
`TestSimulatedTakeovers` now accepts the loss of a prefix that had no backup port at the takeover and whose source has since lost its path.
