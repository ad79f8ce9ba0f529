# One unreadable file kept a process or the whole router down

- **Found by:** an independent tester, a model, who cleared inodes of an ext4 image.
- **Symptom:** With a damaged `pid`, `token`, `chassis.yaml` or `startup-config.yaml`, the card, the processor or the supervisor failed at every start. A damaged snapshot was never repaired, so every commit was refused.
- **Cause:** A damaged inode can be neither replaced nor removed. [The earlier fix](unrepaired-disk-damage.md) handled that only for the vote file.
- **Fix:** A process runs without its `pid` file, and gets its startup files on standard input. The supervisor and the commands use the processes' copies. A damaged file in `redundancy/` makes the process exchange that directory at its start, and then repair it.
- **Not repairable:** If the inode of `redundancy/` itself is damaged, the process counts as one with a failing disk: it runs, reports that, and casts no vote.
- **Cost:** One directory listing at each start. Not measured.
- **Tests:** `router/TestUnreadable*`.
