# Input pacing expired the hold timer

**Found by** an independent tester, a model.

**Symptom.** With `card_input_mbps: 1`, 60 neighbors and UPDATEs of 60 KB, the router sent Hold Timer Expired to neighbors that were sending.

**Cause.** The timer restarts with each whole message, and the card delayed the rest of one for longer than the hold time.

**Fix.** Before the timer expires, the session already asked the card. The answer now tells whether input waits there, and the session reads on while it does.

**Cost.** One request to the card every 200 ms for each session in that state.

**Test.** `router/TestPacedInputKeepsSessions`.

**A regression.** A second tester, a model, dropped the packets of one relay connection. Input then waited on the card without a limit, so after `2a91d3e` the hold timer never expired and withdrawn
routes stayed. Waiting input now counts only if the processor has received all that the card has read. The test is `router/TestStalledRelayKeepsHoldTimer`.
