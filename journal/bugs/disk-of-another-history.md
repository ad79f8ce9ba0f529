# One used disk overrode the router

- **Found by** two independent testers, both models.
- **Symptom.** A standby with a disk from another router, or from before a new config history, replaced the running config while the status stayed `ready`. With such a card disk, no processor was ever elected again.
- **Cause.** Every process keeps the highest epoch and version that it hears of. That is right within one history, and a vote did not say to which it belonged.
- **Fix.** The supervisor gives each history a random ID and passes it to the processes in their environment, which also reaches one with a read-only disk. A vote stores the ID (format version 2). A process with another ID on its disk starts as if the disk were empty, and keeps the files in an archive directory.
- **The same fault elsewhere.** Both of these failed on `bc31373`. A read-only card disk kept its vote through the runbook for a new history. In a new state directory, as after renumbering, one used disk supplied the credentials, the chassis and the vote.
- **Migration.** A history from format version 1 gets an ID derived from the certificate, so an interrupted migration has nothing to remember. A vote without an ID is trusted only until a majority has the ID, and only on the disk that the supervisor found first. A disk of an earlier history of the same router that is in place at that first start cannot be recognized.
- **Rejected, without building them.**
  - Letting the processes vote on the history: empty disks and a new history look alike to them.
  - The zero ID for all migrated routers: their disks would stay interchangeable.
  - The ID in a file beside the vote: a copied backup of version 1 replaces the vote and leaves that file.
  - Moving the whole directory away: after an interrupted migration, that can take the only config texts from both processors.
- **Cost.** Release 0.4.0 cannot open the state after this one has run. Time was not measured.
- **Tests.** `TestDiskOfAnotherHistoryChangesNothing` in `internal/chassis/redundancy`. In `test/blackbox/router`: `TestUsedStandbyDisk`, `TestUsedCardDisk`, `TestOldStandbyDisk`, `TestRenumberingWithUsedDisk`, `TestNewHistoryWithReadOnlyCardDisk`, and `TestMigrationFrom*`, which run the earlier releases.
