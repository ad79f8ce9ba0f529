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

**Remaining.** A change that the standby lacks of a path that is neither best nor backup is invisible in the FIB. That path stays until the
neighbor's End-of-RIB or deadline, like any change that is in flight when a connection breaks.

**Tests.** `record/Test*AfterCrash`, `record/Test*AfterSwitchover`, `router/Test*WhileNeighborRestarts`,
`record/TestRetainedPathsSurvive*`, `rib.TestAdoptedPathsDoNotUndoInputThatTheStandbyLacks` and `rib.TestCopyReplacesPathsAndCarriesStaleMarks`.
