# A process kept logging to a removed file

- **Found by** an independent tester, a model.
- **Symptom.** After `rm log` the new file stayed empty. Truncating a rotated log left NUL bytes.
- **Cause.** The rotation library had its own descriptor, which was never reopened and did not append.
- **Fix.** Lines go through standard error, which appends and follows the path. The library only rotates.
- **Cost.** Not measured.
- **Test.** `TestLogContinuesAfterItsFileIsRemovedOrTruncated` in `internal/supervisor`.
