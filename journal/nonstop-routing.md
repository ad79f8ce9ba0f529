# Nonstop routing: what the standby holds, and how a successor knows what to send

**Problem.** Graceful restart took 1.9 s with fast neighbors and 34 s with realistic ones, since they resend 60M paths.
The design asked for a log on each card that both processors read, decisions appended to that log, a point-in-time copy,
fingerprints in every FIB entry and a journal on every card. It left four trade-offs open, which were built and measured later:
[who feeds the standby](standby-feed.md), [fingerprints](attribute-fingerprints.md), [the detection of a death](failure-detection.md)
and [the default mode](recovery-default.md).

## What is replicated

**Only steady sessions are protected.** The first sketch replicated five kinds of decision (stale, swept, flushed, established, closed).
All but one end the connection, and a session with stale routes has graceful restart by definition. Leaving those
sessions to it makes the routes a function of the input alone. Replay is then idempotent, so the copy needs no lock and no exact
offset, a broken stream resumes from the last acknowledgement, and a demoted processor resumes from wherever its successor began.
The price: a neighbor without graceful restart is reset by a crash during its first table transfer. The router says so.

## Fingerprints

Cards need not store them. The standby mirrors the FIB stream by prefix ID, with the fingerprint and the sequence of the last change.
A card keeps only the batches that the standby has not acknowledged, as raw bytes. That saves 8 tables of fingerprints and 8 coalescing
journals, which a cold start would have filled with 1M prefixes each. The price: a session is protected only once its watermark has passed the start of the
mirror, so a neighbor that stops reading before a standby starts stays unprotected.

## The drain

The design's incomplete sessions are replaced by an order: the successor imports all retained input while its RIB is still a standby, and only then
programs and exports. That takes 1 to 2 ms in a burst. A silent card delays it by 1 s, as it always delayed the read-back.

## The relay

Output is a stream of BGP messages with two private types for the watermark and the session's parameters. Frames were the first plan, but the card
must find message boundaries anyway, and the session's writer stayed as it was. A NOTIFICATION needs its own fabric connection to overtake a blocked queue.
`splice` went, because the card must see the bytes.

## The takeover, step by step

60 x 1M on 8 cores of a busy machine, 4 to 6 kills for each row, so differences below 20% mean little. Each row adds to those above.

| Change | Recovery (ms) | What the profile showed |
| --- | --- | --- |
| First working version | 70 to 164 | Epoch won after 31 ms, promotion 18 to 74 ms |
| Death noticed before the memory is freed; shorter promotion | 43 to 99 | Epoch won after 3 ms. Each of 60 streams walked the journal. |
| Journal read once; spare connections to the cards; unchanged settings skipped; collection postponed | 31 to 59 | Handshakes fell from 22 to 10 core-ms, the cards' FIB work from 27 to 21, the collector from 30 to 8. These four were timed only together. |

## CPU in a burst

| Input delay on the cards | Cores at 20,000 changes/s | p99 to 8 FIBs |
| --- | --- | --- |
| None | 1.69 | 9.4 ms |
| 8 ms, aligned across sessions | 0.74, and 1.20 on a busier host | 14.5 and 18.8 ms |

A standby at nice 11 outranked the active processor at 15 during its copy. Equal priorities and five loaders instead of eight cut the p99
meanwhile from 36 to 22 ms.

## What went wrong

- **The last retention request of a dead processor reset connections.** It doubled as "release what I did not continue", and could be applied after the relay
  socket had closed. One scenario run in two found it. It now acts only on connections of an earlier epoch.
- **Ready, then not protected.** A resumed standby ended its stream in the millisecond after the router had reported ready. The cards then stopped retaining,
  and a kill restarted every session. Retention now outlasts the stream by 5 s, which also let the stream resume without a copy.
- **A copy of a flushed table.** By reading: a session that is reset during its copy could be loaded empty and then continued. Each copy now ends with a confirmation.
- **Giving up on a neighbor 0.5 s early**, so that End-of-RIB precedes the other neighbors' timers, removed live routes in a cycle of restarts. The simulation caught it. It now applies only to a connected neighbor that is not restarting and has stalled.
- **Pacing by queue length alone** never backed off on a saturated machine, where passes are as slow as publications. See [the fleet](fleet-of-400.md).

## A fatal UPDATE

A record in the state directory would put a page fault on a hung disk into the import path, and one in `/dev/shm` outlives the router. The supervisor's memfd has neither problem.
At first the two processors did not share it, which alone would take four deaths. The first remedy was a flag on the cards around each run of suspects, which held the neighbor down if the
processor died. Four kills after repeated withdrawals broke it: thousands of round trips delayed one session for 7 s, and the next kill held it down. Now the flag only delays the successor's import by a second,
and the verdict comes from the exact record.

That was not enough. One kill during a table transfer still left thousands of suspects for each neighbor, so some message was alone for much of the next transfer. In one of four runs of the
[audit](independent-audit.md), four outside kills held down an innocent neighbor. The processors now share the record, only a stream that holds a scheduler turn counts, and a suspect needs two deaths. A message is named by its length and last eight bytes,
since a checksum would read every byte again.

`nonstop-withdrawals-in-flight` then failed once: it repeats the same withdrawals before each of four kills, so they were suspects at the last one, although three successors had applied them
unharmed. A successor that has replayed a connection's retained input now clears that neighbor's records. Clearing each fingerprint as it is applied would also cover graceful restart, but an innocent
message with the same length and prefix would then clear a fatal one.
