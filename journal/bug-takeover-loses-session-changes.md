# A takeover during a commit lost its session changes

**Found by** independent testers, which were models. The missing Cease and the limits came from reading.

**Symptom.** A commit or rollback changed `families` or `hold_time`, and the active processor ended while it applied that. The session kept its old settings for good, and a second commit found no changes.

**Cause.** The standby gets a config before the active processor resets the sessions for it. A successor compared the revision of its tables with the committed one, found them equal, and continued every connection. It checked no lowered limit either, and a removed neighbor got a bare close and so retained the routes.

**Fix** (`057d662`). Each connection carries a hash of the settings that it was opened with, from the list that `config diff` uses. The successor takes every connection over, and then does what the commit would have done: a Hard Reset for other settings or a removed neighbor, and the check of each limit. Routes over `maximum_prefixes` go before the promotion, so none is advertised.

**Rejected.** Dropping the affected sessions from the standby before the config is sent. A neighbor can reconnect with the old settings between that and the reset.

**Cost.** Time was not measured. A session that a commit resets during a takeover used to restart gracefully in some orders, and now always loses its routes, as in any commit.

**Tests.** `TestSuccessorResetsTheConnectionsThatPrecedeTheConfigOfItsTables` and `TestSuccessorEndsTheSessionThatACommitWouldHaveEnded` in `processor`; the black-box tests `TestCrashDuringApply`, `TestSwitchoverDuringRollback` and `TestCrashDuringFamilyRemoval`. The second test at first failed in 4 of 10 runs, because it recorded the expected gap in a neighbor's routes before later churn.

**Found in the fix** by an independent tester, a model.

- **Open, after one attempt.** A session's end can reach the cards' directory before its Cease reaches the relay, so 11 to 27 of 30 removed neighbors got a bare close. The successor now sends a Cease on each such connection that it holds. `TestCrashDuringRemovalLosesNoCease` still fails in all four rounds, with 5, 8, 17 and 23 such neighbors, so the attempt shows no clear gain. Our guess is that the standby had already dropped those sessions. The card could send the Cease itself whenever it resets a connection whose directory entry is down.
- **Open, not attempted.** A session that is not continued keeps its routes until its deadline, because the cards' directory has no hash of its settings (`TestCrashDuringCommitResetsUnprotectedSession`).
