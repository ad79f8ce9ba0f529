# `config show` succeeded although its output was not written

- **Found by:** an independent tester, a model.
- **Symptom:** `nsfr config show > FILE` on a full disk exited with status 0. A config that is cut at a line is usually valid.
- **Cause:** It bypassed the common output, to keep its tabs, and dropped the error.
- **Fix:** It writes to the common buffer, whose error every command returns. That costs nothing.
- **Test:** `router/TestConfigShowToFullDisk`.
