# The replay of a trial connection advertised routes that were long withdrawn

**Found by** `scenarios/long/group-faults.yaml`: all routers withdrew three unchanged prefixes for about 2 s, 20 s after a power loss had ended.

**Cause.** A restarted reflector sent its table on trial connections, and withdrew one of those routes 3 s later. Its clients held the ports down for 17 s, and then imported the
buffered input in order. The router with the real path preferred the announced one and withdrew its own, just before it reached the withdrawal.

**Wrong guess.** An earlier failure of that scenario, on 3 shared CPUs, was put down to lateness without a trace.

**Fix.** The neighbor's paths take no part in selection until the buffered input is imported. Keeping the port down that long was rejected, because its static routes and other neighbors would wait too.

**What the first fix missed.** An independent tester, a model, cleared the session gracefully during the replay, and the half-imported table was retained and advertised.
A connection that ends in its replay now deletes those paths, none of which was installed.

**Cost.** The first routes of such a session are used only at the end of the replay, which took about 3 s for 200,000 prefixes in that run.

**Tests.** Black box: `TestTrialReplaysNoWithdrawnRoute` and `TestGracefulClearDuringReplay`.
