# A return to an earlier executable checked nothing

- **Found by:** a model that tested 00381d8b.
- **Symptom:** After an upgrade and a commit with a new setting, `fleet rollback` selected the earlier executable. The standby looped, the next crash left no processor, and neither
  `upgrade` nor a restart helped. An installation of an earlier package had the same effect at the next crash of a processor.
- **Cause:** Four paths selected an executable: `upgrade`, its return after a failure, `fleet rollback` and the supervisor. Only the first checked the config and the state files.
- **Fix:** The three commands share `upgrade.Run`, which now checks before it selects. The supervisor makes the same checks before a process changes its executable, whoever has selected
  that. A commit can still follow any check, so a processor keeps its previous executable open, and returns to it if it fails on a config that only the previous one accepts.
- **Options:** Refusing each commit during an upgrade that the other executable refuses would close the race for upgrades, but not for an installation. The supervisor's return covers both.
- **Cost:** An upgrade checks the config twice, and the supervisor once more for each processor. A processor that fails within 2 s of its start waits for one or two such checks. Not timed.
- **Limit:** `config check` applies the rules for a new config, so a committed config with warnings is checked by none of these paths.
- **Tests:** `router/TestFleetRollbackOfUpgradeAfterCommit`, `router/TestProcessorCrashAfterDowngradeInstallation`, `supervisor.TestProcessorReturnsToTheReleaseThatRunsItsConfig`.
