# After a handover, a TUN port could not be opened again

- **Found by:** a model that tested 00381d8b.
- **Symptom:** On a card with an Ethernet interface, a host port that was disabled and enabled after a handover stayed down.
- **Cause:** The threads of the exit notifier copy the descriptor table, and closed only its sockets. A successor has inherited its TUN device by then, so the copy kept it attached.
- **Fix:** They close character devices too. Closing everything was rejected, since the runtime may use its poller and its crash output on any thread.
- **Cost:** None known.
- **Test:** `router/TestHostPortReopensAfterHandover`.
