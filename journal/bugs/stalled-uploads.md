# Two stalled uploads delayed a confirmation

- **Found by:** an independent tester, a model.
- **Symptom:** `config confirm` took 29.5 s.
- **Cause:** Every request reserved its declared size from 128 MiB before it had sent a byte.
- **Fix:** A body reserves memory only once 64 KiB of it have arrived, so a confirmation or rollback never waits. A larger commit still can.
- **Cost:** At most 16 MiB more in bodies, for 256 requests. Not measured.
- **Tests:** `api.TestStalledUploadsDelayNoSmallRequest`
