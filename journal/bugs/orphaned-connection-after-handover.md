# A card kept a connection that its processor had given up

**Found by** an independent tester, a model, once in a random schedule. Another then repeated it by cutting three cards a few milliseconds apart.

**Symptom.** A card was cut off about 10 ms after a successor had continued its connections. The processor closed both sessions, but the card kept the connections open for
33 s after its return, until the deadline. The neighbors kept outdated routes.

**Cause.** No retention had finished the handover, so its loss time was that of the takeover, and too early for a reset. The next retention reset only the connections of other epochs.

**Fix.** A retention also resets each detached connection that it leaves unprotected, which no processor can continue.

**Tests.** `relay.TestRetainEndsAConnectionThatItsProcessorHasLostDuringTheHandover`. Black box: `TestCardCutDuringSwitchover`.
