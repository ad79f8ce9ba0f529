# A router that had missed a password change could not replace its LSP

**Found by** a model that tested 00381d8b.

**Symptom.** A router was off while the area got a new password. After its start the others kept its earlier LSP, for up to 18 hours.

**Cause.** It learned the sequence number to exceed only from that LSP itself, whose digest it could no longer verify.

**Fix.** A newer version of an own LSP in an SNP is superseded at once. The SNP has the current digest, so nothing unauthenticated is believed.
Accepting an own LSP with a wrong digest would have let any host on the link exhaust the sequence numbers.

**Test.** Backbone: `TestRouterThatMissedAPasswordChangeReplacesItsLSP`.
