# An OPEN without the F bit left unresolved entries installed

**Found by** an independent tester (a model).

**Symptom.** A neighbor rebooted while it was resending its table to a successor, and returned with F=0. The entries that it had not
resent kept forwarding to it.

**Cause.** A sweep removed only the unresolved entries that had been stale at the takeover. A later restart of the neighbor did not make the others stale.

**Fix** (`349b7c4`). Every restart does. An OPEN that refuses a restart also ends the resent routes that an adopted deadline would spare.

**Rejected.** We drafted a sweep for any first OPEN after a takeover with R=1 and F=0, to catch a reboot that no processor has seen. Helpers send
that OPEN without a restart (`session.TestSlowHandshakeContinuesTheAdoptedSession`), so it would delete valid routes. End-of-RIB sweeps that case.

**Cost.** Not measured.

**Tests.** `router/TestOpenWithoutForwardingBitDuringRecovery` and `session.TestRebootDuringATakeoverEndsResentRoutesToo`.
