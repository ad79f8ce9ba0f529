# A commit with a drain could not be rolled back

**Found by** a model that tested 00381d8b. The lost drain of a renamed interface was its lead.

**Symptom.** After `--confirmed` with a `drain` key, `config rollback` to the last confirmed revision was refused, so a rollout could not
return a router that had got worse. After a confirmed rollout, `fleet rollback` reported success and left the drain.

**Cause.** A text without the key inherits the current drains, so that a push does not end a maintenance. A rollback did so too. Its text then
differed from the only one that the store accepts while a confirmation is pending.

**Fix.** A request that undoes exactly one commit inherits nothing.

- The server recognizes the text of the last confirmed revision. `nsfr drain` is refused while a confirmation is pending, so every later drain is that commit's.
- `fleet rollback` sets the new `restore_drain`. It rolls back only if no other commit has followed its own. It sends the field only if that commit
  has added the key. A router of 00381d8b refuses the field, and then gets a plain rollback and a report of the drain that stays.

A plain `config rollback` to an older revision still keeps the drains, as documented. The history cannot tell a drain command from a merge of the key.

A drain also follows a port or an interface whose card, device and peer are those of the drained one. Before, the rename
counted as a removal, and traffic returned during the maintenance.

**Wrong guesses.** A reviewing model found two faults in 956788c6. It sent the field to every drained router, so one of 00381d8b could not be rolled back at all
(`TestFleetRollbackOfDrainedEarlierRelease`). And a drain followed only a rename to an unused name, not a swap (`TestDrainFollowsRenameToUsedName`).

**Fixed earlier.** The same report said that `drain: null` ends nothing, and that a merge cannot remove a drained port. `TestMergeOfNullEndsDrain` and
`TestMergeRemovesDrainedPort` passed before this change, since af72b096 had corrected both.

**Tests.** `TestRollbackOfUnconfirmedDrain`, `TestRollbackOfUnconfirmedCommitWithDrain`, `TestFleetRollbackOfDrain`, `TestRollbackOfWorseRouterWithDrain`, `config.TestDrainFollowsARename`.
