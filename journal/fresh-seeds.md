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
