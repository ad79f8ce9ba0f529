# Where a crash report comes from

**Problem.** SIGKILL and SIGSEGV both showed as `process exited`, and a panic's stack was somewhere in a log, or in the system's journal. Only the supervisor knows an exit status, and only the process knows its stack and version.

| Source of the stack | Result |
| --- | --- |
| The end of the log | There is no log file under systemd, and rotation or a full disk loses it. |
| A pipe to the supervisor | A dying process blocks on it while the supervisor is paused, and an adopting supervisor has no such pipe. |
| A file in the process's directory | A hung disk would keep a crashed processor alive, and delay its takeover. |
| A memfd, through `debug.SetCrashOutput` (b24083be) | Chosen. A new supervisor opens it again through `/proc/PID/fd`. |

The runtime prints the message of a fatal error before it starts to write to that file, so "out of memory" is not in it. The report classifies such an error by the function that raised it. A test kills real processes in ten ways to keep that true for each Go release.

**Storage.** Reports lie at the top of the state directory, because the runbook deletes a process's own directory after a crash. They are written without `fsync`, which would compete with the successor's vote. Each process serves its own over the API, so routers on several machines need no protocol between supervisors.

**The effect on the neighbors** could be joined with the switchover history at each query. That history is bounded, says nothing about cards, and is unreadable while the router is down. So the supervisor asks once, 0.5 s after the crash or when the recovery has ended, and stores the answer. For a card it counts every session that went down in those seconds, which may include an unrelated one.

**Known error.** The kernel's count of OOM kills is for the whole machine. A SIGKILL from an operator within about 14 s of another program's OOM kill is reported as out of memory.
