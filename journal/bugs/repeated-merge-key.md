# Merge keys escaped two checks

- **Found by** an independent tester, a model.
- **Symptom.** A repeated `<<` was accepted, and `match: {<<: {}}` passed the check for an empty match.
- **Cause.** The decoder skipped merge keys before it looked for repetitions, and counted them as content.
- **Fix.** A new config is refused for both. A committed one keeps its meaning and gets a warning.
- **Cost.** Not measured.
- **Test.** `TestMergeKeysAreCheckedLikeOtherKeys` in `internal/platform/yamlfile`.
