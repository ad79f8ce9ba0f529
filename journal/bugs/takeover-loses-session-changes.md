# A takeover during a commit lost its session changes

**Found by** independent testers, which were models. The missing Cease and the limits came from reading.

**Symptom.** A commit or rollback changed `families` or `hold_time`, and the active processor ended while it applied that. The session kept its old settings for good, and a second commit found no changes.

**Cause.** The standby gets a config before the active processor resets the sessions for it. A successor compared the revision of its tables with the committed one, found them equal, and continued every connection. It checked no lowered limit either, and a removed neighbor got a bare close and so retained the routes.

**Fix** (`057d662`). Each connection carries a hash of the settings that it was opened with, from the list that `config diff` uses. The successor takes every connection over, and then does what the commit would have done: a Hard Reset for other settings or a removed neighbor, and the check of each limit. Routes over `maximum_prefixes` go before the promotion, so none is advertised.

**Rejected.** Dropping the affected sessions from the standby before the config is sent. A neighbor can reconnect with the old settings between that and the reset.

**Cost.** Time was not measured. A session that a commit resets during a takeover used to restart gracefully in some orders, and now always loses its routes, as in any commit.

**Tests.** `TestSuccessorResetsTheConnectionsThatPrecedeTheConfigOfItsTables` and `TestSuccessorEndsTheSessionThatACommitWouldHaveEnded` in `processor`; the black-box tests `TestCrashDuringApply`, `TestSwitchoverDuringRollback` and `TestCrashDuringFamilyRemoval`. The second test at first failed in 4 of 10 runs, because it recorded the expected gap in a neighbor's routes before later churn.

**Found in the fix** by an independent tester, a model.

- **Lost Ceases.** A session ended in the processor before its Cease reached the card, so 11 to 27 of 30 removed neighbors got a bare close. Two steps were not enough: the successor sends a Cease on each such connection that it holds (5, 8, 17 and 23 still got none), and a card sends one instead of resetting a connection with outdated settings. By reading, the session's end also ended its protection, so the card closed it at the crash, before it had the new settings. A removal now waits for the card to take the Cease. It costs up to 5 s before the routes go if that card does not answer; otherwise not measured. Tests: `relay.TestConnectionWithOutdatedSettingsGetsACeaseInATakeover` and the black-box `TestCrashDuringRemovalLosesNoCease`.
- **A session that is not continued** kept its routes until its deadline. The cards' directory now has the hash of its settings, and a successor adopts no routes with another hash (`TestCrashDuringCommitResetsUnprotectedSession`).
- **An unprotected connection** got no Cease if the processor died before its card had either the Cease or the new settings (found by reading). A card is a voter, so it knows of a revision that its settings lack. It then keeps a connection with graceful restart until the successor's settings arrive, for at most 1.5 s from the loss, and that is the cost: such a takeover closes it later. A later successor, or a card outside the commit's majority that has yet to hear of it, closes without a Cease, which the next item repairs. Tests: `relay.TestUnprotectedConnectionWaitsForTheSettingsOfACommit` and the black-box `TestCrashBeforeRemovalOfUnprotectedNeighbor`.
- **Settings that arrive after the close** (found by reading, and reproduced with a card that is cut off from both processors during the commit). The removed neighbor kept the routes for its restart time. The card now remembers a connection with graceful restart that it has reset, until a session replaces it. If settings remove that neighbor first, the card [revokes the routes](late-close-by-replacement.md): it takes the neighbor's waiting connection, or dials once a second for 30 s, and sends an OPEN without the F bit and a Cease. A rollback ends the attempts. The cost is one short session after the removal. A neighbor that neither listens nor has a connection waiting cannot be told. Test: the black-box `TestRemovalMissedByCardEndsWithCease`.
