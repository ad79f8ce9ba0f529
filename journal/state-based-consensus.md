# One state-based protocol for epochs and config

## Problem

The router needs pre-vote, leases, learning after a bad disk and a replicated config. As separate request and reply exchanges, each needs its own retransmission, timeout and handling of late replies, and each pair of them can interleave.

## Options

| Option | Verdict |
| --- | --- |
| A Raft library | Not built. It assumes that a voter never loses its disk, and would put the config text on all ten processes. |
| Typed requests and replies | Not built, for the reason above. |
| Every message is the sender's whole state | Chosen. A receiver takes the maximum of two fields. A vote, a lease and an acknowledgement are predicates over the latest states. Any message can be lost or replaced by its successor, so the send queue has one element. |

The config text stays out of the protocol. Snapshots are named by hash, and storing one means nothing until its version is published. A failure before that is a definite refusal, which is stronger than a blanket "outcome unknown after replication starts". Eligibility compares the snapshot and not the whole version. Otherwise the commit under a new epoch would disqualify a crashed processor that holds the same config.

The rollback of `commit --confirmed` is itself a commit, and a commit needs a standby. After a crash there may be none, which is when an operator most needs the rollback. The rollback snapshot is therefore a pure function of the unconfirmed one, and both processors store the two together.

## Storage of a vote

A takeover waits for two fsyncs in sequence: the epoch, then the config version. `go test ./internal/chassis/redundancy -bench . -benchtime 100x` runs ten nodes in one process. Three alternating runs on 8 cores of an AMD EPYC VM with ext4:

| Write | Closed connection to active | Commit of 16 KiB |
| --- | --- | --- |
| New file, fsync, rename, fsync of the directory | 5.1, 6.3, 6.3 ms | 12.7, 15.4, 12.9 ms |
| Two slots overwritten in place (chosen) | 2.5, 2.2, 2.5 ms | 10.9, 12.0, 13.5 ms |

bbolt was not measured. The state is one small record and immutable files, and a corrupt disk is an expected input, so every byte that is read has its own checksum or hash.

## Idle cost

CPU time of ten idle processes that run only this protocol, from `/proc/PID/task/*/schedstat` over 8 s on a shared machine:

| Variant | ms per second |
| --- | --- |
| Independent 250 ms timers, full mesh | 105, 95 |
| A heartbeat goes out early when the process is awake anyway (chosen) | 36, 40 |
| The same, writing without the writer goroutines | 36 |
| The same, with `GOMAXPROCS=1` instead of 2 | 28 |
| The same, with heartbeats only to and from the active processor | 20 |

The guess was that the 360 messages a second are the cost. It is mostly the wake-ups: a fifth of the messages still costs half. The full mesh stays, because a card needs it to notice within 1 s that it cannot reach another card. Cards later went to every second heartbeat among themselves, which leaves 248 messages a second. That step was not timed by itself.

## Mistakes

- Learning from five others is not enough by itself. A processor can hold a card's acknowledgement, the card can lose its disk and learn from cards that lack the version, and the processor can then complete a majority with the forgotten acknowledgement. A learner now first waits until such votes are void.
- At boot, a card's gossip of epoch 1.0 sometimes reached processor 1 before the claim of processor 0 reached most cards, and processor 1 outbid it. The pre-vote now includes the other processor's answer.
- A paused processor could replace its timed-out connections one by one and never see its majority lapse. The first fix ignored every connection younger than 500 ms, which cost a four-process router its lease when a card started late. Only a reconnection of the same process is ignored now.
