# Table dumps ignored --timeout

- **Found by:** an independent tester, a model.
- **Symptom:** `show fib --timeout 500ms` waited far longer for a paused card.
- **Cause:** Dumps had no deadline, so that a large table or a pager would not end them.
- **Fix:** The timeout bounds each wait for data, also in `show route` and `mrt dump`.
- **Cost:** Not measured.
- **Tests:** `router/TestDumpOfPausedCardTimesOut`
