# A damaged stored executable was neither detected nor replaced

- **Found by:** a model that tested 3eb33345.
- **Symptom:** The stored executable of an upgrade was truncated. After a restart of the router every process crashed in a loop, although the installed file was intact.
  `nsfr upgrade` with the intact file did not replace the copy.
- **Cause:** `release.Store` trusted the name of a file, and an upload skips a stored digest.
- **Fix:** `Store.Has` verifies the digest, once for each change of the file. A damaged copy counts as missing, so the router starts the installed file, and an upload replaces the copy.
- **Cost:** Each process hashes each stored executable once, when it first needs it. Not timed.
- **Tests:** `router/TestRestartWithDamagedStoredExecutable`, `router/TestUpgradeReplacesDamagedCopy`.
