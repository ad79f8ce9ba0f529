# A used request ID with other parameters was acknowledged without effect

- **Found by:** an independent tester, a model.
- **Symptom:** A permanent commit with the ID and text of one that had rolled back got status 200 and changed nothing.
- **Cause:** The request hash omitted the confirmation timeout and the expected revision, and an equal text counted as a retry even if the hashes differed.
- **Fix:** The hash covers both. The text decides only for a revision of an earlier release, which stored nothing else.
- **Cost:** Not measured.
- **Tests:** `router/TestRequestIDWithOtherConfirmTimeout`
