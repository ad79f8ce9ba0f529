# A watermark covered changes from while nonstop routing was off

**Found by** an independent tester, a model.

**Symptom.** Nonstop routing was turned off, attributes changed while a neighbor did not read, and it was turned on again. After a switchover that neighbor kept the old attributes for good.

**Cause.** Without nonstop routing, a change of attributes takes no FIB sequence number. The watermark on the card was therefore still the latest sequence, and claimed that everything had been sent.

**Fix** (`605046b`). Enabling nonstop routing takes a sequence number of its own. The standby's journal starts there, so a session is protected only once its watermark has passed it. By reading, a standby that missed both commits could also keep a mirror without those changes, so it now loads a new one (`057d662`).

**Wrong guess.** Marking the next watermark as an unfinished transfer. A stalled reader's card never gets the next watermark.

**Cost.** One empty batch.

**Tests.** `rib.TestWatermarkPrecedesTheChangesFromWhileNonstopRoutingWasOff`, and the black-box test `TestSwitchoverAfterReenablingNonstopRouting`.
