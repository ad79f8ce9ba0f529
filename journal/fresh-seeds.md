# What fresh seeds of the simulator found

We ran ranges of 3,000 seeds from 200,001 on, each on the newest commit, while the router and the simulator's events changed.
So the table shows a trend, and no single version has had all of these seeds.

| Seeds | Commits | Violations | Note |
| --- | --- | --- | --- |
| 200,001 to 233,000 | `4df8fa8e` | 28 | Two known bugs were excluded. |
| 233,001 to 248,000 | `01e65878` to `74c4c8e3` | 6 | |
| 248,001 to 260,000 | `4107bd8a` to `f5b80103` | 26 | No exclusions, and a new event with a [late card](late-card-watermark.md), which caused most of them |
| 260,001 to 287,000 | `08c102cf` to `b829a042` | 19 | One exclusion from 272,001 on |

Most were fixed in the router. The model was wrong twice: a recovery may await a session that only the router saw established,
and a late neighbor's replaced path can return beside another neighbor's change.

**A seed had several outcomes.** Three violations did not repeat in a replay. We printed each scheduled goroutine with the generator's state, and compared runs.
The first difference was the order in which a redundancy node woke its waiters. They were in a map with pointer keys, which orders more than eight by address.
They are now in a slice (`3c81dd1a`).

These were seen once each, and are open. A seed replays only at its commit.

| Seed, commit | Violation |
| --- | --- |
| 201742, `4df8fa8e` | A processor whose lease had ended passed on a card's pause. |
| 216699, `4df8fa8e` | A card lost an entry. It was not traced. |
| 237073, `01e65878` | The backup path of a neighbor that a commit had reset survived a crash within 1 s. |
| 268109, `8b29d465` | A neighbor over its limit got no Cease after three crashes, and kept its routes until its own timer. |
| 281684, `bb3b2cdd` | A successor answered a restarting neighbor's query with a needless withdrawal, although the OPEN had no R bit. |
| 279902, `ab69dc27` | Two neighbors on one late card: a path that one had replaced was selected while the other's input was imported first. |
| 305186, before `bb3b2cdd` | A crash 15 ms after a cold start closed a connection that was 0.2 ms old, although the router was `ready`. |
| 305961, before `bb3b2cdd` | Both processors were paused, and the active one resumed in its epoch after 3 s. It advertised stale routes for 2.4 s past the cards' deadline. |
| 306269, before `0d16c316` | In a crash loop beside a paused card, a backup on that card's dead port outlived its deadline. |

Seven needless withdrawals from before the fixes were not traced one by one.

## With the backbone's events, and without exclusions

| Seeds | Commits | Script | Count | Violations |
| --- | --- | --- | --- | --- |
| From 400,001 | `e1713764`, with all events | Default | Over 1,600 | 4 |
| 410,001 to 422,250, and 602,251 to 606,000 | Just before `693f3b34` to `926c1f44` | Default | 16,000 | 9 |
| 600,001 to 602,250, and 606,001 to 609,750 | The same | `-event` with a late card, a starved processor, a port failure or a crash loop | 6,000 | 10 |

A frequent event finds its own faults much sooner: one that the default script showed once appeared 3 times in 750 seeds.

| Seed | Fault in the router | Fix |
| --- | --- | --- |
| 400597 | A router was `ready` on the acknowledgements of a standby's previous process, whose socket had not closed. | The stream ends with that process (`693f3b34`). |
| 600801, 605962 and three more | A neighbor was sent the withdrawal of an IS-IS prefix: from a late card's batches, or from the standby's journal. | Neither counts such an entry as advertised (`693f3b34`, `847f12ef`). |
| 412315 | An anchor that had restarted did not know the connection, which passed for a close by the neighbor. | The card says that it is unknown (`d9ae4bf1`). |
| 603684 | A card applied an earlier assignment of anchors after a session had started on it, and reset that. | The handshake waits for the assignment (`9c39877f`). |
| 417151 | A crash between a neighbor's return and its stale marks made the successor demand the F bit. | The session's state records the return (`847f12ef`). |
| 418474, like 305186 | A router without established sessions was `ready` during their handshakes. | Those count (`d55d5281`). |
| 419187, like 306269 | A paused card read a recovery deadline late, and then supplied the successor's FIB. | It adopts the other cards' (`926c1f44`). |
| 602040 | A neighbor on a late card had just reconnected, and its session restarted. | [Open](late-card-frozen-prefixes.md) |

| Seed | Fault in a check |
| --- | --- |
| 401071 and two more | A card repeats a query until a later End-of-RIB counts as read, which takes longer than a seed. The model expected that at convergence. |
| 410090, 606858 and one more | The loss of a loopback neighbor's next hop hides its stale paths, and ends neither them nor the wait for its End-of-RIB. The model deleted them. |
| 416037 | A read that began before a rollback returned after its processor's pause, and was judged by its end. |
| 421144 | An anchor that was cut off reaches its deadline before the other cards. |
| 609304 and one more | A neighbor's restart timer starts only when its connection on a paused anchor is replaced. |
| 609606 | An epoch of 14 ms fell between two samples of a card. |

Most fixes change the course of every seed, so only 419187 and the seed of the freeze's End-of-RIB were replayed with theirs. The others were traced, and have not recurred.

**Cost of a seed.** The lookup of a port's name took 17% of the CPU time, and the names of a lock's callers 10%. Twenty seeds went from 9.1 to 6.7 s (`6a666873`, one run each).

On `df868790`, the seeds 422,251 to 423,500 and 700,001 to 701,500 had no violation.

**Open.** Seed 2437 once ended in a `crash`. Its goroutines suggest that the watchdog stopped a starved standby that took 10 s to leave a dead processor's epoch.
The watchdog cannot see a simulated shortage, and `starveProcessor` allows for that only on the active processor.
