# A quiet session stayed unprotected after its trial

**Found by** an independent tester, a model, as a regression of `8939696`.

**Symptom.** A trial connection became established, and its neighbor had sent nothing since the handshake. The router was not ready until the next KEEPALIVE.

**Cause.** A session is copied only once its stream knows the offset of the input. That was reported with deferred messages, and there were none.

**Fix.** The end of a trial reports the offset in any case. It costs nothing.

**Test.** Black box: `TestSessionIsProtectedAfterTrial`.
