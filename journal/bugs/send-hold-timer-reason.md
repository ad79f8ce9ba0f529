# The send hold timer was reported as the neighbor's close

- **Found by:** an independent tester, a model.
- **Symptom:** The last error was "connection closed by the neighbor".
- **Cause:** The card's kernel enforces the timer, and the card relayed any end of the socket as a close.
- **Fix:** The card records the timeout from whichever read or write receives it, and reports it when the processor inspects the connection.
- **Cost:** Not measured.
- **Tests:** `relay.TestInspectionReportsTheSendHoldTimer`, `session.TestSendHoldTimerIsNoCloseByTheNeighbor`
