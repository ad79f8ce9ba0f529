# A takeover froze the prefixes of a restarting neighbor

**Found by** independent testers (models).

**Symptom.** A crash or switchover while a neighbor was restarting left its prefixes unresolved for 109 s, although the
router had reported `ready`. Policies did not apply to them, a new session got 1 of 1,001 routes, its other paths were
lost, and unrelated withdrawals waited 10 s.

**Cause.** The standby held only connections that could be continued, and deleted a neighbor's paths when its connection ended.
The successor had FIB entries without attributes, and awaited a neighbor that was absent.

**Fix** (`b5e36c5`, `349b7c4`). The standby keeps those paths, and gets a copy with stale marks in each phase: closed, resending and
steady. A copy replaces the paths in place, so there is no instant without them. `ready` is false until the standby has
the copy of an absent neighbor. A successor adopts the paths as stale ones, and takes the deadline from the cards.

Only the copy of a closed connection is exact. Otherwise the standby may lack the last input, and no card has it. The successor then
deletes each path that the FIB mirror contradicts, so that no withdrawn or older route returns. Only an entry left without a path
is unresolved. The same applies to a protected connection that cannot be continued.

**Rejected without building.** Continuing a resending connection would still need all of the above, for a standby that
lags. Replicating each sweep instead of copying again would make continued sessions depend on the order of sweeps and input.

**Cost.** Up to three copies of a neighbor's paths for each restart instead of one. Their time was not measured.

**Wrong guess.** We first accepted that a missed change of a third path is invisible in the FIB. An independent tester showed withdrawn paths returning
(`record/TestWithdrawnPathIsNotRetained`). The cards now hold the offset of a restarting neighbor's last change, at one directory update for each read
that changes a path. A successor that is behind it keeps only best paths, and lacks the others until the neighbor resends them.

**Failed attempt** (`cd76424`). It first kept backup paths too, but the FIB confirms only their port. An independent tester (a model)
showed replaced attributes being advertised (`record/TestReplacedBackupIsNotRetained`).

**Second fix.** One missed change still deleted the unchanged paths that were not best, and without nonstop routing the standby had no paths.
The cards now retain that input, and the standby holds the paths in both modes (`standby-paths-in-both-modes.md`). The comparison with the
FIB remains for a card that lacks the input.

**Remaining.** A successor without tables has no attributes to advertise, so an absent neighbor's prefixes stay frozen there. A standby that has
missed a whole reconnection of the neighbor keeps its paths if the directory shows that none has changed since (`record/TestMissedReconnection`), and otherwise
[those that the directory shows to be unchanged](missed-connection-deletes-paths.md). A replay of that connection was not built: the card would have to retain a whole table transfer, which exceeds its log.

**Tests.** `record/Test*AfterCrash`, `record/Test*AfterSwitchover`, `router/Test*WhileNeighborRestarts`,
`record/TestRetainedPathsSurvive*`, `record/TestUnchangedThirdPathIsRetained`, `record/TestNewSessionAfterCrashWithoutNonstopRouting`,
`record/TestMissedInput*`, `rib.TestAdoptedPathsDoNotUndoInputThatTheStandbyLacks` and `rib.TestCopyReplacesPathsAndCarriesStaleMarks`.
