# A crash during a reset by a limit kept the neighbor's routes

**Found by** a model that tested the core, at `f7a2331`. The active processor died within 3 ms of a reset by `maximum_prefixes`. The successor took the neighbor for restarting, kept its IPv6 routes during the idle time, and stayed in its recovery.

**Cause.** The reset publishes its idle time first, and then the end of each family. The successor read only the families. An idle time alone proves nothing, since errors that retain the routes start one too.

**Fix.** The session's saved state says that a limit has started the idle time, and a successor then awaits no family of that neighbor.

**Cost.** One more field in the cards' directory.

**Test.** `record/TestCrashInLimitReset`, a race of 60 attempts. With eight runs at once on 3 CPUs, three failed before the fix and none with it.

## Open: the lost NOTIFICATION

The same tester found that a takeover within about 5 ms of that reset can lose its Hard Reset. The standby drops the session at once, while the NOTIFICATION is written asynchronously, so the card only resets the connection.
No fix was built. The standby would have to keep the session until the card has the NOTIFICATION. `record/TestLimitResetBeforeTakeover` is an expected failure.
