# Prefixes that depend on a late card are frozen

**Problem.** The simulator excluded three bugs of a [late card](late-card.md). In each, the successor decided without something that only that card had.

| Bug | What the successor did |
| --- | --- |
| A replaced path returned. | It kept a prefix only if its selection differed from the mirror at the promotion, and only until the installed source withdrew it. |
| A commit omitted live paths. | It guessed that the late input had withdrawn the best path, installed the next one, and exported that under the new rules. |
| An expiry closed sessions. | A card that removed expired routes dropped its journal, which alone had the last batches. |

**Invariant** (`693f3b34`). A successor selects no prefix from less input than its predecessor has visibly applied.

The active processor reads the FIB batches for its standby before the input. So the batches that the successor reads from the cards name every
prefix on which the missing input has had an effect. Such a prefix is *frozen* if a late neighbor was its source in one of those batches, or has its best path now.
It keeps its entry, and is neither advertised nor withdrawn. In any other case the selection is one that the predecessor could have made too.

| Option | Verdict |
| --- | --- |
| Freeze every prefix of those batches | Right, but a burst's busiest prefixes would all wait for one card, whoever announces them. |
| Freeze the prefixes that differ from the mirror (before) | It misses a late path that was best for a while, and one that becomes best later. |
| Select without the late neighbor's paths | It withdraws live routes. |
| Freeze those that have or would get a late source | Chosen |

This replaced the guess for a prefix without an entry, the evaluation of a kept path under a new import policy, and the release of a card's inputs as a group.
A card's journal now records the stream, whatever the card removes by itself. A card that has left the stream joins like a late one.

**What the event `crash-beside-late-card` showed next**, in about 2,150 seeds with that event as half of the script:

| Seeds | Fault | Fix |
| --- | --- | --- |
| 6 | An unprotected neighbor on the late card kept its best paths, which an older FIB had "confirmed". Another neighbor there had newer routes. | Its entries start unresolved. |
| 1 | A new connection on the late card was sent a route from before the late input. | It waits for that input, like a continued one. |
| 1 | The furthest card had expired routes, and answered in time. Every session restarted. | The successor reads the next card. |

**Wrong guess.** Any sweep of the neighbor ended the freeze, as it must after a connection has ended without its input. But the late input can itself contain End-of-RIB,
and the rest was then selected step by step. We had hidden that by widening a permission of the simulator. An independent reviewer, a model, found both (`df868790`).

We considered advertising nothing that only one card holds. That removes the first row as well, but lets slow cards delay the neighbors of a
healthy one, and moves the fault to two late cards.

**Cost.** Another neighbor's withdrawal of a frozen prefix waits for the card. The cards use the backup port only if the primary one is down.

**Limits.** A frozen prefix is selected anyway if its source expires or is removed, its port goes down, or a commit reaches a prefix that froze after the promotion.
If the connection ends without its input, only the neighbor's own entries stay frozen, and its other paths are stale ones like any.
A neighbor on the late card whose previous connection ended after the standby's last batch restarts, because nothing reads that input later.
The simulator reports that as `closed-connection`, in 1 of about 5,000 seeds with this event. A close record with the input offset would spare most of those sessions.

**Tests.** `rib.TestReplacedLatePathDoesNotReturn`, `rib.TestAbandonedLateInputKeepsOnlyItsOwnEntries`, and `go run ./test/simulator -event crash-beside-late-card`.

Later fixes removed most of the cost and the limits: [the returning path](bugs/late-card-returns-a-withdrawn-path.md) and [the reset](bugs/late-card-resets-a-new-session.md).
