# A late card's connection continues from its own watermark

**Problem.** A [late card](late-card.md) could join a takeover only if its answer matched what the successor had assumed. Three cases did not:
a neighbor in a table transfer, a card that had more FIB batches than all others, and a backup port whose path had been withdrawn meanwhile.
The first two closed protected connections. The simulator excluded the third, and had no event in which a card was late.

**Rule** (`df3c15ab`, `3be00c1c`). What a neighbor *may hold* is needed at the promotion, because routes are replaced from then on, so the promotion assumes the most.
What it *lacks* is needed only before the first write, so that waits for the card's watermark. The answer can then only add work, and nothing is left to check.

| Option for the batches that only the late card has | Verdict |
| --- | --- |
| Apply them to the running epoch | They were selected from other input than the epoch has had since. |
| Resend the table to the card's neighbors | It omits a prefix that those batches added and the successor has never heard of. |
| Read them from the card's journal, undo them, and restate their prefixes | Chosen. Only that card's neighbors can have been sent them. |

**Wrong guesses.** The new simulator event `crash-beside-late-card` found each of these, at rates from 1 in 300 to 1 in 5,000 seeds.

| We assumed | But |
| --- | --- |
| A watermark's sequence can be compared with the journal. | After two takeovers it is from an earlier epoch. It now counts as 0. |
| A connection needs only its own late input before its export. | A neighbor on the same card may have withdrawn the route. It waits for all of the card's input. |
| Batches that were encoded during the wait can be sent. | They are older than what the neighbor holds, so the route went back and forth. |
| The presumption can end once the promotion's changes are sent. | The watermark can make the whole table due later, and a route that only the earlier rules passed then stayed for ever. |

**Limits.** If the standby lags too, and another neighbor withdraws the best path, the successor can select a path that the late neighbor has replaced.
Only the card knows better, and waiting for it would delay the withdrawal. The path goes when the card answers, and the model permits it.
A card that removes expired routes by itself drops its journal. If it alone has the last batches at that moment, its sessions are closed:
2 of 6,000 seeds, which the simulator excludes as `expiry-on-late-card`.
