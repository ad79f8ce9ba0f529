# One log for each neighbor

**Problem.** The standby followed a *connection*, and only once that was quiet. Each change of a restart's phase needed a new copy, and a
successor guessed at what it had missed from five fields of the directory, one of them a Bloom filter. Eight black-box tests, which models
wrote, showed the gaps: a crash reset any session in its first 0.7 s, in a table transfer or in a restart, and deleted the paths that were
not best after a missed connection. With 16 neighbors starting sessions, 20 crashes at random times reset 23 of 973 sessions.

**Invariant** (c4a7208). The standby's paths plus the part of the log that the cards hold equal the active processor's paths. Every change
of the paths is input or a record, and both processors apply a record with one function.

## Where the records are

| Option | Verdict |
| --- | --- |
| In the relay's log on the neighbor's card, beside the input | Not built. The furthest card's FIB could reflect a sweep whose record the neighbor's card lacks, so it needs a counter in the directory anyway, and a fallback for that race. |
| **In the directory**, until the standby acknowledges them | A record precedes its FIB changes on every card without further code. The standby gets it only once the cards have it, so it is never ahead of them. |

We expected each record to need an input offset. None does: stale marks and flushes happen between connections, and a sweep gives the same
paths before and after any input. For the same reason a successor replays the connection that it knows before it has read the directory,
so an ordinary takeover has no further round trip. A closed connection is replayed to the end of what its card read, which can be more
than the active processor imported. Those routes were really sent, and are stale like the rest.

## The handshake

Waiting for the neighbor's KEEPALIVE before sending ours would make "established" the only state to continue, but two such routers wait
for each other. So the first record precedes our KEEPALIVE, and a successor can continue a connection in OpenConfirm. An empty watermark
behind the OPEN tells the card to keep the connection, which proves to the successor that the OPEN was sent.

We first meant the KEEPALIVE to wait for the standby to hold the session. It need not, since the record is on the cards. It waits for the card,
and for the standby only if that has yet to learn of the neighbor. A standby that is cut off thus delays no session.

## Backpressure

Cold starts of `nsfr bench switchover` with 60 feeds, with the router on 3 vCPUs of an EPYC guest whose other CPUs were busy:

| Variant | Prefixes | Logs that overflowed | Peak memory |
| --- | --- | --- | --- |
| Before: a copy after each transfer | 1M | | 1,715 MiB |
| High-water marks of 4 MiB for a log and 16 MiB in all, timeout 1 s | 1M | 68 | 2,089 MiB |
| The same | 500,000 | 19 | 1,557 MiB |
| One mark of 4 MiB in all | 500,000 | 42 | 1,595 MiB |
| And one selection lock for all FIB batches of a feed's batch (2d933aa) | 500,000 | 0 | 1,213 MiB |
| And a timeout that grows with the batch in flight | 1M | 0 | 1,801 MiB |

**Wrong guess.** We took the standby's import for the bottleneck, and lowered the mark. Timing the frames showed up to 1.5 s of a batch in the
FIB mirror, which waited about 10 ms for the selection lock at each of a hundred FIB batches. One batch beyond the timeout is enough: the
active processor then runs freely, and each batch is larger than the last.

**Cost.** The standby imports every table instead of copying it. The runs alternated, and the machine's load varied widely:

| | Before | After |
| --- | --- | --- |
| Cold start, 60 x 200,000, graceful restart only | 3.5, 4.5, 4.4, 4.2 s | 5.4, 11.2, 7.5, 5.4 s |
| Cold start, 60 x 500,000 | 13.8, 8.7, 11.5 s | 12.7, 13.4, 17.9 s |
| Its peak memory | 977 to 998 MiB | 1,100 to 1,120 MiB |
| Cold start, 60 x 1M, one run each, half an hour apart | 24.7 s | 35.3 s |
| Recovery by graceful restart, 60 x 200,000 | 1.8, 2.0, 1.6, 2.3 s | 2.6, 2.0, 1.5, 1.8 s |

After a takeover by graceful restart a new standby still copies each table after its transfer, so that recovery does not pay this cost.

## Results, and what went wrong

`router/TestCrashesWhileSessionsStart` with `CRASH_COUNT=1000` reset no session and withdrew no unchanged route.

- **A NOTIFICATION could be lost** with the processor that was passing it to a card. It now stays in the directory until the card has it, so no flush waits for a card.
- **Protection had implied that the standby held the table.** A simulation then lost the entries whose paths were only on a late card that never answered.
  They now stay until that neighbor's sweep (9ee939a), and End-of-RIB waits for them (1ef0c2c). Another neighbor's worse path can still displace one.
- **Two tests of blame** relied on a successor that did not replay a new session's input. They now crash it in that replay (6ded43a).

**What stays.** The copy for a new standby, which now has the marks of paths that only a takeover made stale, and the fallback to the best
paths after an overflow. The directory keeps `Swept`, because a successor without tables needs it too. A session whose End-of-RIB an earlier
takeover awaits is not continued. `models/nonstop` models the input of one connection only, and `replication.TestStandbyPlusCardsEqualsActive` tests the invariant.
