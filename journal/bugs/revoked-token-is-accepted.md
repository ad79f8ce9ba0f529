# A revoked token was still accepted

**Found by** a model that tested 00381d8b. The manual recorded the rollback as a limit. The model that fixed them found the waiting commit by reading.

| Case | Cause |
| --- | --- |
| For 12 s after the processors' machines had lost power, and after a pause of the supervisor | The endpoint checked its own copy of the tokens, and the commit waited only 2 s for that copy. |
| Once in 100 at the standby's own port | It learns that a revision is committed after the acknowledgment. |
| A supervisor that returned without processors | `management.json` predated the revocation. |
| A commit whose header came before the revocation | Its body, or the commit mutex, can take seconds. It could add the token again. |
| After a rollback | The earlier text has the token. |

**Fix.** A copy of the tokens counts only with proof that no later revision has been acknowledged.

- A processor needs no other process, since every acknowledged commit has its vote. The standby waits until it has applied the revision that its vote names.
- The endpoint asks both processors for each request with a known token, and takes the first answer. After 50 ms it also asks the cards: its copy is current
  if those that vote for its revision intersect every majority. So the cards stay reachable while both processors are dead.
- A commit checks its token against the revision that it replaces.
- A rollback that would restore a revoked right keeps the current tokens.

| Option | Why not |
| --- | --- |
| Acknowledge only after the endpoint has | A dead or paused supervisor would block the revocation, or leave its outcome unknown. |
| A lease for the endpoint's copy | Every revocation would wait for it after a fault, and it cannot be renewed without processors. |
| Ask only the active processor | Every request would wait out a takeover, and none would work without processors. |

**Cost.** One more request inside the router for each request with a named token, and 50 ms without processors. With no processor and fewer than 5 of 8 cards, or with
outdated saved settings, named tokens get 503, and only the router's own works. The supervisor writes `management.json` at each commit.

**Wrong guesses.** Reviewing models found two faults in 956788c6. Its rollback kept only the tokens of both revisions, so one across a rotation to a new name
left none (`TestRollbackLeavesAnAdminToken`). And `fleet rollback` counted a token that stays revoked as a failure, which blocked every later rollout. It now records the router as
rolled back, and reports the token once (`TestRolloutAfterRollbackOfRevocation`).

**Left as it is.** The rollback of an unconfirmed commit restores its tokens. A pushed file that omits `management` would otherwise lock the operators out of
a fleet for good, which `--confirmed` exists to prevent. That commit's acknowledgment says that the revocation is not final.

**Tests.** `TestRevocationAfterProcessorPowerLoss`, `TestRevocationDuringSupervisorPause`, `TestSavedSettingsAdmitNoRevokedToken`, `TestRollbackRestoresNoRevokedToken`, and the two of `api/access_test.go`.
