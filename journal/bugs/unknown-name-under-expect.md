# A wrong name under `expect` failed late, or never

- **Found by:** an independent tester, a model.
- **Symptom:** A wrong name under `held`, `violated` or `measurements` passed `--dry-run` and failed after the run. One under `tolerated` was never reported.
- **Cause:** Names were compared only with the result of the run.
- **Fix:** Loading a scenario compares them with the lists of verdicts and measurements.
- **Test:** `scenario.TestLoadRefusesAnUnknownNameUnderExpect`
