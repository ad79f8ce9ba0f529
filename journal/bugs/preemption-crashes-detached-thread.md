# A process could crash in the Go runtime when it started a fast path

**Found by** a model that read 00381d8b and amplified the race. A standby had crashed in the runtime once during an upgrade. Its output is lost, so it is not known to be this bug.

**Symptom.** `fatal error: runtime: stack split at bad time`.

**Cause.** A fast path runs in the state of a system call, in which the runtime sets a stack guard that fails every function prologue. The router reset that
guard. But `runtime.preemptone` takes no lock: it can read the goroutine as running, and write its request into the guard after the reset.

**Fix.** The loop runs on the thread's system stack, whose guard no preemption touches. Without cgo that stack has 16 KiB, and
`TestHandlersNeedNoRuntime` limits the loop to 8 KiB. The code that grew the goroutine's stack and reset its guard is gone. Resetting the guard in each iteration
was not tried, because the write can come at any instruction.

**Cost.** None for packets, since only the start of the loop changed.

**Test.** `fastpath.TestDetachDuringPreemptionRequests` calls `runtime.preemptall` in a loop, so it has the build tag `preemption` and a CI job of its own.
Before the fix it crashed in 5 of 5 runs, within 1 s. After it, three runs of 5 s started 1,593,000 loops without a crash.
