# An absent helper gets no F bit after a takeover

**Found by** a model that tested 00381d8b.

**Symptom.** A neighbor that is only a graceful restart helper lost its connection, and retained the router's routes. A switchover followed. The successor's OPEN had no F bit, so the neighbor deleted all 1,000 routes.

**Cause.** A session sets the F bits once it has been established. A successor set them for the families that the cards showed as up. A helper retains the router's routes, but none of its
own families stays up, so nothing told the successor of its earlier session.

**Fix.** The state that the cards keep for each session now says whether its next OPEN has the F bits. It is saved before the effects of the lost connection, and passes through
further takeovers. A successor uses it under the conditions that it has for the other F bits: the takeover was graceful, and the neighbor's card has kept its FIB.

| Option | Result |
| --- | --- |
| Always set the F bits after a graceful takeover | Not built. A card resets a handshake whose repeated OPEN differs from the predecessor's, so new sessions would be reset. |
| Infer it from the checkpoint | Not built. That may be old, and does not outlast the loss of both processors. |
| One more field of the session's state (chosen) | An older process skips it, and then behaves as before. |

**Cost.** One more change of the directory when a connection ends, and one when the next is established.

**Test.** `router/TestSwitchoverKeepsForwardingBitForAbsentHelper`.
