# A fleet upgrade ignored a replaced file and a later upgrade

- **Found by:** a model that tested 00381d8b.
- **Symptom:** `fleet resume` installed the earlier content of a file that had been replaced. `fleet upgrade` undid the upgrade that had superseded it.
- **Cause:** The routers still stored the earlier content, so nothing read the file again. The rollout undid every failed step, and compared only what the active processor ran.
- **Fix:** Each command hashes the file once before its first plan. An upgrade is not undone after it was superseded, or while the router has selected a third executable.
- **Cost:** One more read of the file.
- **Tests:** `router/TestFleetResumeWithReplacedExecutable`, `router/TestSupersededFleetUpgrade`.
