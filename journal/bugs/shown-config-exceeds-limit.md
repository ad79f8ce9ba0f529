# The output of `config show` was too large to commit

- **Found by:** an independent tester, a model.
- **Symptom:** A config of 32 MiB with a password was accepted, but its redacted text was refused for its size.
- **Cause:** Redaction prints the config again, with more white space and longer placeholders, and the limit applied only to the text as sent.
- **Fix:** A commit is refused if its redacted text would exceed 47 MiB. The limit of a file rose from 32 to 48 MiB, so that the new check costs no config of the old size with an ordinary layout its acceptance.
- **Rejected:** Raising the limit alone only moves the fault. Checking at 32 MiB would refuse configs that release 0.4.0 accepts.
- **Cost:** A commit of over 4 MiB with a password is parsed and printed once more. Not measured.
- **Tests:** `router/TestCommitOfLargestShownConfig`, `config.TestConfigWhoseRedactedTextExceedsTheLimitIsRefused`.
