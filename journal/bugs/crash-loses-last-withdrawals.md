# After a crash, a neighbor kept the routes of unread withdrawals until End-of-RIB

**Found by** an independent tester, a model.

**Symptom.** A paced neighbor lost its connection with 10 unread withdrawals, and the processor crashed before the next one. It kept those routes for the whole transfer of about 12 s.

**Cause.** Only the active processor held [the last withdrawals](next-connection-forgets-sent-routes.md) of a connection.

**Fix.** Each replica of the FIB logs its last 4,096 removals in each family. A successor takes the log from its mirror or from the card that it reads back, and withdraws the prefixes that still have
no route from each neighbor that restarts. Continued sessions are sent nothing.

**Rejected, by reasoning.** Sending them at the start of the connection, as a stream does with its own log, would bypass the hold. After a second crash in a recovery, that would withdraw prefixes whose replacement is on its way.

**Remainder,** by reading. The log lacks the withdrawals of prefixes that stay in the FIB, and a standby's lacks those from before its copy.

**Cost.** Up to 384 KiB in each process, and up to 4,096 repeated withdrawals in each family for a neighbor that restarts. The time for the log was not measured.

**Tests.** `fib.TestReadBackHasTheLastRemovalsOfAbsentPrefixes`, `rib.TestLoadRemovedWithdrawsOnlyAbsentPrefixesAfterTheHold` and `router/TestLostWithdrawalIsRepeatedAfterCrash`.

**Open regression.** A model that tested `5f4c60a` found that the log has no age limit, so every takeover by graceful restart repeats it whole. The repeats precede new withdrawals, by 4.5 s at 0.1 Mbit/s,
and also go to a neighbor whose export rejects those prefixes. No repair was built. An age limit would clear only a quiet router, and a full one needs a priority below real withdrawals and the attributes for the export check.
The fix stays, because a dead route that a neighbor keeps until End-of-RIB loses packets, and a repeated withdrawal does not.
`router/TestQuietRecoveryAfterOldRemovals` and `router/TestWithdrawalBehindOldRemovals` are expected failures.
