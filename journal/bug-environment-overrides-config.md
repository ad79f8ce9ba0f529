# The environment overrode the state directory that a config file names

- **Found by:** an independent tester, a model.
- **Symptom:** With `NSFR_STATE_DIRECTORY` set, `--config` of a file with `state_directory: state` reached another router.
- **Cause:** The fix for [packaged routers](bug-command-misses-packaged-router.md) took a directory equal to the default for an omitted one.
- **Fix:** The loader reports whether the file names one. A null value names none. That costs nothing.
- **Test:** `router/TestNamedStateDirectoryPrecedesEnvironment`.
