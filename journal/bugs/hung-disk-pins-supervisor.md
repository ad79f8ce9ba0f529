# A disk that blocks reads pinned the supervisor, and hid its process from the next

- **Found by:** an independent tester, a model, with a FUSE mount that never answers.
- **Symptom:** After any restart of another process, a killed supervisor never exited and kept its lock, so no other could start. And a new supervisor neither monitored nor stopped the process on that disk.
- **Cause:** Each restart read every disk on goroutines that it abandoned. Their threads wait uninterruptibly, and keep the process's files open. A new supervisor looked for a process's link once, before it had redialed, and then blocked on the `pid` file.
- **Fix:** A subprocess, which holds no lock, reads the disks first, and the supervisor reads only those that have responded. For a process with an unreadable disk, a new supervisor first waits 0.6 s for its link. A duplicate's link no longer displaces that of the running process, which has no test.
- **Rejected:** One outstanding read for each disk, because the first already waits uninterruptibly behind the card's own. Skipping the comparison for a vote that is unchanged since the exit, because a disk can be swapped under a running process.
- **Still open:** The restart of the very process whose disk hangs, and a hang that begins between the two reads, still block a thread of the supervisor, by reading. Two attempts to show the first with the same mount failed: the killed supervisor exited.
- **Cost:** One short subprocess for each start of a process that has a vote, and of a supervisor that finds disks.
- **Tests:** `router/TestSupervisorCrashWithHungDisk` and `router/TestStopAfterAdoptionWithHungDisk`, which both fail at `cbe57c1`.
