# SIGTERM was listed as a closed connection

- **Found by:** an independent tester, a model.
- **Symptom:** The election after SIGTERM had the cause `connection closed`.
- **Cause:** An orderly exit closes the links first, and the election ends before the exit is seen.
- **Fix:** The active processor resigns with the cause `process exited` in its last message on each link. An early exit notification was rejected, because it is not ordered with the close.
- **Cost:** With TLS, the exit waits up to 10 ms for each blocked link. Not measured.
- **Tests:** `router/TestCauseAfterSIGTERM`
