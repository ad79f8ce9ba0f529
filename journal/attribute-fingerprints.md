# Fingerprints against markers

**Problem.** A FIB entry names a source and ports, but no attributes. A successor must still know whether its own best path
has the attributes that the neighbors were sent. Each FIB change therefore carries a CRC-32C of them. That costs a checksum
and 4 bytes for each stored best path, 4 bytes for each change, and a cache miss for each prefix when a standby starts.

## Options

- **Fingerprints** (**chosen**). The standby compares its selection with its mirror of the FIB.
- **Nothing.** The model finds a neighbor that keeps old attributes for ever.
- **Markers** (commit 7d5430f, removed in 4413d8d). Every 100 ms the active processor waits until its input so far is on the
  cards, and tells the standby. A successor sends every prefix that either processor has changed since the marker before last,
  and every prefix of a restarted source. It compares no attributes.

Changes of attributes alone stay in the FIB stream under both rules, since the watermarks need them.

## The model

That commit has `models/marker`: the model of the output side, with 2 cards, 3 neighbors, up to 2 prefixes and up to 2 takeovers.
The rule passes all six sets of bounds, which have 6 to 45 million states each. The model's marker is exact, whereas the code keeps
two intervals. Each part is needed:

| Without | Shortest counterexample |
| --- | --- |
| The standby's own changes | The attributes change, and the processor dies before it programs them. |
| The changes in the FIB stream | X becomes Y, which is exported, and X again. The standby sees no change. |
| The wait for the cards | A marker covers a change that dies with the processor. |

**Wrong guess.** We had rejected this rule on paper, because X, Y, X can be lost together with a restarted session. Sending all prefixes
of a restarted source closes that gap.

## Measurements

The method is that of [the standby's feed](standby-feed.md#measurements), in the same three alternations at 60 x 1M.

| | Fingerprints | Markers |
| --- | --- | --- |
| Cores in a burst | 1.06, 0.90, 1.00 | 0.96, 0.88, 1.03 |
| Core-seconds of 12 s of burst, with the cards polled | 22.4, 20.7, 21.4 | 22.0, 21.1, 22.6 |
| Peak memory | 1,696 to 1,799 MiB | 1,724 to 1,762 MiB |
| New standby ready | 1.9 to 2.5 s | 2.1 to 2.4 s |
| UPDATE to 8 FIBs while a standby synchronizes, p99 | 19, 51, 51 ms | 25, 19, 20 ms |
| Core-seconds for a crash, median and range of 9 | 9.7, 8.7 to 10.7 | 9.9, 9.1 to 11.0 |
| Recovery, the same | 31, 28 to 38 ms | 37, 30 to 44 ms |
| Duplicate routes at the neighbors, the same | 836, 10 to 12,671 | 36,130, 33,493 to 40,902 |
| BGP bytes caused | 1 to 752 kB | 2.1 to 4.5 MB |

The CPU time and memory of fingerprints are below the noise of these runs. The latency during a synchronization may be a real
cost, since reading 1M fingerprints holds the exporter's lock. Three runs do not show it: the card-fed variant, which has them too, gave 23 to 58 ms.

Markers passed five of seven scenarios. In the other two the final tables were right, but neighbors got unchanged routes again: 3,304 in
`nonstop-withdrawals-in-flight` and 123,372 in `nonstop-neighbor-restart`. The checker counts that as a violation.

## Why fingerprints

Markers save 32 lines and no measurable CPU time, and make a takeover visible to the neighbors. They also trust two software versions to
select alike, so an upgrade that changes a policy's result would never be exported. A fingerprint misses a change only in a collision.
