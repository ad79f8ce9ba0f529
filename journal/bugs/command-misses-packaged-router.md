# Commands did not find a packaged router

- **Found by:** an independent tester, a model.
- **Symptom:** With a config file that names no state directory, commands looked beside the file.
- **Cause:** Only `nsfr router` applied `NSFR_STATE_DIRECTORY` to such a file, and only the systemd unit sets that variable.
- **Fix:** The router and the commands share one function. For `/etc/nsfr/router.yaml` it also finds `/var/lib/nsfr` without the variable.
- **Cost:** Not measured.
- **Tests:** `router/TestCommandFindsRouter`. No test covers the system paths.
