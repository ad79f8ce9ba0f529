# A neighbor kept a withdrawn or rejected route until End-of-RIB

**Found by** reading, and by two independent testers (models).

**Symptom.** A paced neighbor retained 50,000 routes. It kept one for the whole transfer of about 12 s if the withdrawal was lost with the previous connection, if a new export policy rejected it,
or if it gained `no-export`, a path that the export rejects, or the neighbor as its source before it was resent.

**Cause.** A connection withdrew only what it had advertised itself, and the prefixes that had [lost their route](withdrawal-of-retained-route.md) since the end of the previous one.

**Fix.** A stream passes to the next one the set of prefixes that it has advertised, and its last 4,096 withdrawals. The next one begins with those and with the unsent withdrawals, and withdraws each
prefix of the set for which it has no route. After a takeover that set is unknown, and is [derived from the export rules](withdrawal-of-filtered-table.md).

A withdrawal must also overtake a transfer of many batches. So the changes between two connections are recorded for each absent neighbor, and the repairs and those that its export rejects go first.

**Open.** End-of-RIB still removes the routes of earlier lost withdrawals (`TestManyLostWithdrawalsAreRepeated`). BGP does not tell which arrived, and the more are repeated, the longer real ones wait.
The same holds for [a route that became unexportable](route-first-resent-with-no-export.md) before a successor first selected it. A crash [no longer loses](crash-loses-last-withdrawals.md) the last withdrawals.

**Rejected, by reasoning.** Keeping the IDs of the last withdrawals allocated would make the reclamation poll forever, so the log holds prefixes. Repeating every earlier withdrawal had delayed a real one by 15.7 s.

**Cost.** One bit for each prefix of a restarting neighbor, up to 300 KiB for each connection and family, and up to 4,096 repeated withdrawals before a resent table. The time for the log was not measured.

**Tests.** `rib/lastsent_test.go`. Black box: `TestLostWithdrawalIsRepeated`, `TestRejectedRetainedRouteIsWithdrawn`, `TestImplicitWithdrawalOfRetainedRoute`,
`Test*BackupWhileDisconnected` and `TestNoExportCommunityDuringResend`.
