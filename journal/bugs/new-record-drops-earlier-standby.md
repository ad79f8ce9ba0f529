# A standby of the previous release loses its tables at a new record

**Found by** a model that tested commit `3eb33345`.

**Symptom.** The standby runs commit `00381d8b`, as during an upgrade, and a loopback neighbor restarts gracefully. After three quarters
of the grace period the standby drops its stream, and no session is protected until it has loaded the routes again.

**Cause.** `scheduleExpiryPreparation` (internal/processor/expiry.go) logs `RecordPrepareExpiry`, which that build refuses as malformed.
Both builds speak fabric protocol 4, and the sender checks no version.

**Fix.** The record is gone, since a successor [derives its meaning](copy-lacks-imminent-expiry.md) from the deadline. A new protocol version would have kept
two ways to reach the same state.

**Test.** The black-box `TestEarlierStandbyDuringLoopbackRestart`. It is skipped unless `NSFR_PROTOCOL_4_BINARY` names a build of that
commit.
