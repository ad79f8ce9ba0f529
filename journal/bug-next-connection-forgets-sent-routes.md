# A neighbor kept a withdrawn or rejected route until End-of-RIB

**Found by** reading.

**Symptom.** A paced neighbor retained 50,000 routes. It kept one for the whole transfer of about 12 s if the withdrawal was lost with the previous connection, or if a new export policy rejected it.

**Cause.** A connection withdrew only what it had advertised itself, and the prefixes that had [lost their route](bug-withdrawal-of-retained-route.md) since the end of the previous one.

**Fix.** A stream passes to the next one the set of prefixes that it has advertised, and its last 4,096 withdrawals. The next one begins with those and with the unsent withdrawals, and withdraws each
prefix of the set for which it has no route. After a takeover that set is unknown, so a commit that changes the neighbor's export takes every installed prefix for it.

**Rejected, by reasoning.** Keeping the IDs of the last withdrawals allocated would make the reclamation poll forever, so the log holds prefixes. Repeating every earlier withdrawal had delayed a real one by 15.7 s.

**Cost.** One bit for each prefix of a restarting neighbor, up to 300 KiB for each connection and family, and up to 4,096 repeated withdrawals before a resent table. The time for the log was not measured.

**Tests.** `rib/lastsent_test.go`. Black box: `TestLostWithdrawalIsRepeated` and `TestRejectedRetainedRouteIsWithdrawn`.
