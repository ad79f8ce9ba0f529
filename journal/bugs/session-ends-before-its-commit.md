# A commit that disabled a port could withdraw routes that both configs have

**Found by** a model that traced a rare failure of `router/TestFailoverAfterBackupPortIsDisabled`. Beside six busy loops, `f7a2331` failed 1 of 8 runs, with about 19,000 of 20,000 routes withdrawn.

**Cause.** The cards get a commit before the tables do. If the card disabled the port in between, the session ended and deleted its paths outside the commit's transaction.
The commit then did not know that it had removed those backups, and let their prefixes follow the earlier config, which had no route left once the best feed withdrew. A removed neighbor [already waited](earlier-config-lacks-removed-backup.md) for its commit.

**Fix.** So does a session that the commit resets.

**Cost.** None beyond that wait, which lasts until the tables have the commit.

**Test.** `rib.TestRoutesOfResetSessionLastUntilItsCommit`, which fails without the fix.
