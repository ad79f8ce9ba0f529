# A quiet session stayed unprotected after a delayed handshake

**Found by** an independent tester, a model.

**Symptom.** The router withheld its KEEPALIVE because its own dial was pending. The neighbor sent nothing after its handshake, and the
router was not ready until the next KEEPALIVE. A crash meanwhile reset the session.

**Cause.** A session is copied only once its stream knows the offset of the input. The last message preceded the stream, so nothing
reported it. An [earlier fix](quiet-trial-stays-unprotected.md) covered only trial connections.

**Fix.** The start of every stream reports the offset of a handshake that it has missed. It costs one short goroutine for each connection.

**Tests.** `TestDelayedHandshakeRecordsItsOffset`. Black box: `TestQuietSessionIsProtectedAfterPendingDial`.
