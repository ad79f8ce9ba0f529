# A rollback that only restores warnings had no effect

- **Found by:** an independent tester, a model.
- **Symptom:** After the correction of a warning, a rollback to the previous revision gave "No changes".
- **Cause:** The diff counted warnings only if all of them were corrected.
- **Fix:** Any change of their number is a change.
- **Cost:** Not measured.
- **Tests:** `api.TestRollbackOfACorrectedWarningCreatesARevision`
