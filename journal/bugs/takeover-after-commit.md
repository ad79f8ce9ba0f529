# A takeover just after a commit closed every protected session

**Found by** independent testers, which were models.

**Symptom.** A crash or switchover followed the commit of a large prefix list, or of an import policy at 60 x 1M. The router was `ready`, and every session closed.

**Cause.** The standby began to parse a config only once it was committed, and evaluated its policies in the replication stream. A takeover waited for both, and the cards waited 1 s.

**Fix.** Three parts.

- The standby compiles a config before the commit is published (`a51b20b`).
- Policies are evaluated in the background, and a promotion does not wait for them (`3567717`).
- The cards hold the connections for a live successor, whatever it still has to do (`2a8ecce`, [details](starved-successor-loses-connections.md)). That covers a rollback to a config that is no longer compiled, and a compilation that outlasts the 10 s which a commit waits.

**Rejected.** Taking over with the old config and applying the new one afterwards would resend routes that an acknowledged commit forbids. Clearing `ready` during the compilation does nothing for a crash.

**Cost.** A commit also waits for the standby to parse it: 11.9 s instead of 6.1 s for 1M list entries, in one run by a tester, a model. That used up 5 s of a confirmation's timeout. A confirmed commit therefore waits for at most a tenth of its remaining timeout. At first it did not wait at all: after a crash just behind such a commit of 900,000 entries no connection closed, but a withdrawal took 4,152 ms. It now takes 50 ms (one run each; `redundancy.TestConfirmedCommitWaitsForThePreparationIfItsTimeoutAllows`).

**Tests.** `processor.TestSuccessorThatStillCompilesTheConfigContinuesTheConnections` and `redundancy.TestStandbyPreparesAConfigBeforeItIsCommitted`; the black-box tests `TestCrashAfterCommitOfLargeConfig`, `TestSwitchoverAfterLargeCommit` and `TestCrashAfterPolicyCommit`.
