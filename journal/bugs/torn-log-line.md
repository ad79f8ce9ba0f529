# A full disk corrupted two log lines

- **Found by** an independent tester, a model.
- **Symptom.** The first line after the disk had space again followed half of an earlier one.
- **Cause.** A short write was counted as a dropped line, and its bytes stayed.
- **Fix.** A process cuts such bytes from its own log file. On any other destination it completes the line before the next.
- **Cost.** Not measured.
- **Test.** `TestPartlyWrittenLineIsCompleted` in `internal/platform/logqueue`.
