# An idle router stayed `ready` on a frozen disk

- **Found by:** an independent tester, a model.
- **Symptom:** With the state directory frozen and nothing to write, the router stayed `ready`, although no process could have stored a vote after a crash.
- **Cause:** The probe opened and flushed an unchanged file, and neither blocks on a frozen file system.
- **Fix:** The probe that flushes also sets the file's time.
- **Cost:** One changed inode for each process every 10 s. Not measured.
- **Test:** `router/TestIdleRouterOnHungDiskIsNotReady`.
