# A kill from outside could be blamed on an UPDATE

**Found by** the project's own records ([nonstop routing](../nonstop-routing.md#a-fatal-update)).

**Symptom.** Repeated kills during table transfers held an innocent neighbor down for 10 minutes.

**Cause.** The crash record says what a processor was applying, but not why it died.

**Fix** (`39e8684`). The supervisor knows why. It tells the replacement when the exit was a SIGKILL that it did not send itself, and the kernel's count of OOM kills has not moved. The replacement then erases that record. A crash, a hang and an OOM kill count as before.

**Rejected.** Clearing each message once it has been survived only makes the error rarer, as two earlier changes did.

**The remainder.** A processor that was stopped from outside looked hung, and a black-box test showed its neighbor held down. The supervisor now reads the
process's state before it kills it, and a stopped one counts as killed from outside. We had also listed adopted processes, whose exit status is unknown. That was a wrong
guess: an adopted process writes to the previous supervisor's record, which its replacement never sees. Its test passes without any change.

**Cost.** The supervisor reads `/proc/vmstat` at each check of a processor's heartbeats. Not measured.

**Tests.** `supervisor.TestProcessorLearnsWhetherItsPredecessorWasKilledFromOutside` and `importguard.TestKillFromOutsideIsNotBlamedOnASuspect`. `router/TestStoppedProcessorBlamesNoUpdate` and `router/TestAdoptedProcessorBlamesNoUpdate` hit the instant with an UPDATE that is slow to import. `scenarios/nonstop-fatal-update.yaml` shows that a fatal UPDATE is still found.
