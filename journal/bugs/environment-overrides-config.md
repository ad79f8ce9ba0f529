# The environment overrode the state directory that a config file names

- **Found by:** an independent tester, a model.
- **Symptom:** With `NSFR_STATE_DIRECTORY` set, `--config` of a file with `state_directory: state` reached another router.
- **Cause:** The fix for [packaged routers](command-misses-packaged-router.md) took a directory equal to the default for an omitted one.
- **Fix:** The loader reports whether the file names one. A null value names none. That costs nothing.
- **Failed attempt** (`ae47914`): Letting the named directory always win started a new config history at an upgrade, because release 0.4.0 keeps such a router in the variable's directory. Another tester, a model, found that. The variable now still applies if only its directory holds the file's router (`router/TestUpgradeWithDefaultStateDirectoryName`).
- **Test:** `router/TestNamedStateDirectoryPrecedesEnvironment`.
