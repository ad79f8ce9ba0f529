# A broken fabric connection ended a session

**Found by** a model that read the code. A proxy that resets only the relay of one session reproduced it.

**Symptom.** Five resets closed the session five times, in both recovery modes. The neighbor lacked graceful restart, and deleted the routes each time.

**Cause.** The card took the end of a relay for the exit of its processor, and only a successor could continue a connection.

**Fix.** A processor that is still live has 3 s to resume the relay on a new connection. Each end names the offset that it has reached, and the other repeats
the rest. For a neighbor without graceful restart both keep 2 MiB, which exceeds [the socket buffers](buffered-input-overflows-log.md). Any other
has 128 KiB of output and at least 64 KiB of input, and restarts gracefully if more was lost.

**First attempt.** 128 KiB for every neighbor failed when the neighbor did not read. 2 MiB for each would cost 120 MiB for 60 neighbors, and copy all output out of the cache.

**Cost.** One more copy of all output, and one more request to the card when a connection ends. Not measured.

**Tests.** `router/TestBrokenRelayResumes`, `router/TestBrokenRelayResumesWithoutNonstopRouting` and `router/TestBrokenRelayWithBacklog`.

**Two gaps.** An independent tester, a model, showed that `cbf85b4` did not resume during a long import, or after one failed attempt. Only `Read` detected a break, and it
took a failed dial for a refusal. A timer now checks the socket every 500 ms between reads, drains a broken one and resumes. Attempts repeat for 3 s until the card answers.
The relay of a dead card therefore ends up to 3 s later. The tests are `router/TestBrokenRelayResumesDuringImport` and `router/TestBrokenRelayRetriesResumption`.

**With the heartbeats.** Found by a model that read the code, and reproduced in both modes by resetting all connections between a card and the processors for 1.5 s. The card took a
broken relay of a silent processor for its exit. It now does so only once no other process has that processor, or a new epoch begins. The cost is that after a real exit without a
successor, the close waits for the other processes' next report; not measured. The tests are `router/TestRelayBreaksWithHeartbeats` and `router/TestRelayBreaksWithHeartbeatsWithoutNonstopRouting`.
They failed now and then while the reset came 0.1 s after the router's start, probably before the cards had connected to each other, and passed 64 of 64 runs with 1 s more.

`d4731a2` applied that wait to every neighbor, and CI failed P1 in six expiry scenarios without nonstop routing. The close came about 0.2 s late, so the neighbors still sent packets when the cards
had passed their own deadline. Only a neighbor without graceful restart, which has no such timer, now waits.
