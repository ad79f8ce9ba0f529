# A card missed a neighbor's final NOTIFICATION

**Found by** a tester, a model, as two leads.

**Symptom.** The active processor crashed while a card was paused, and that card's neighbors had sent a NOTIFICATION. Without nonstop routing, 6 of 40 Hard Resets
and all 40 Ceases of neighbors without graceful restart left their routes in the FIB.

**Cause.** When a card resets a connection, it looks for a NOTIFICATION at the end of the input. It saw neither the socket while the relay was in a read, nor the bytes
between that read and the input log, and a resumed card does both at once. It also counted a NOTIFICATION only under graceful restart, and took any other open socket for its own reset.

**Fix.** The reader keeps its last bytes under the lock of the read. The reset shuts down the socket's input, which ends a blocked read, and then takes that lock.
Without graceful restart, every NOTIFICATION ends the session.

**Cost.** A copy of up to 4 KiB for each read, and a reset waits for the reader. Time was not measured.

**Not changed.** A malformed message that no processor has read ends no session. The neighbor has sent no NOTIFICATION, so its routes are retained as in any takeover.

**Tests.** `relay.TestCardReportsANotificationOnAnOpenConnection`, `router/TestHardResetOnPausedCard` and `router/TestUnreadCeaseWithoutGracefulRestart`.
