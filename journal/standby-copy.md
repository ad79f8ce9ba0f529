# Copying the Adj-RIBs-In to a standby

**Problem.** A new standby must hold and select 60M paths 2 s after it starts, while the active processor keeps
importing. The RIB's share of that is 1.5 s on 8 cores and 5 core-seconds for both sides.

## Options

| Format | MB | Ready | Core-seconds | Verdict |
| --- | --- | --- | --- | --- |
| UPDATEs | 989 | 2.4 s | 9.3 | Too slow |
| Prefixes once, then all sets and raw columns | 783 | 1.5 s | 5.3 | The starting point |
| The same with the sender's policy results | 782 | 1.0 s | 3.4 | It trusts another version's classes. Later adopted for equal builds, see below. |
| Prefixes once, then runs, and each compact set before its first use | 299 | 1.0 to 1.2 s | 4.9 to 5.3 | Kept |

The first three rows are from a prototype of the whole router. The last is `go test ./internal/processor/rib -bench Copy`:
both sides in one process over loopback TCP, with selection and the standby's advertised sets, on 8 cores of a busy EPYC
guest. A typical edge takes 33 MB and 1.3 core-seconds.

- **The copy is fuzzy.** It reads 4,096 cells under each lock, and the replay of the input makes it exact. The prototype
  stopped a neighbor's import for 1 to 8 ms to copy its column at one instant.
- **Sets go in the order of their first use.** Garbage is then never sent, and a set that appears during the copy needs
  no special case. It costs the sender two prefetched cache misses for each set.
- **IDs are pinned on both sides.** The property test failed at its first seed while reclamation ignored the pin.
- **Selection waits for the end of a large round**, which would otherwise select most prefixes several times. A round
  with fewer than two paths for each prefix lists its prefixes and passes the usual filters, so one new session does not
  cause a full selection.
- **Each record has a running CRC-32C.** Validation alone would accept a flipped bit in a prefix or a community.

## Classes for the same build

The objection to copying policy results applies only between two builds. Each record of paths now follows one with the
sender's classes, a class index for each run, and a digest of the Go build ID and the import rules. A loader that computes
another digest ignores it, so an upgrade still validates every set. So does every loader for rejected paths, third-party next
hops and reflected routes, whose evaluation has side effects. The copy grew from 299 to 322 MB.
[nonstop-performance.md](nonstop-performance.md#a-second-round) has the gain. The tables below precede this change.

## Roofline

Core-seconds. The floors are estimates from the figures in [rib-layout.md](rib-layout.md),
[takeover-prefault.md](takeover-prefault.md) and
[attribute-validation-and-policy.md](attribute-validation-and-policy.md). The measured column is one profile of ten copies.

| Stage | Floor | Measured |
| --- | --- | --- |
| Sender: 61M cells at 1 ns, and 9.9M sets at two misses of 6 ns | 0.2 | 0.6, with its writes |
| Socket: two copies of 299 MB at 5 GB/s | 0.1 | 0.2, included above and below |
| Page faults for 602 MiB | 0.1 | 0.3 |
| Validation and policy: 9.9M sets at 83 ns | 0.8 | 0.8 |
| Decoding the compact sets | 0 with plain ones | 0.7 |
| Storing sets and cells, prefix lists, and the reads | 0.3 | 1.5 |
| Selection: 61M cells at 1 ns, and 1M results at 100 ns | 0.2 | 0.8 |
| Advertised sets | Below 0.1 | 0.4 |
| Total | 1.7 | 4.9 |

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| The loaders divide the searches of the prefix lists. In lockstep, eight of them had repeated each search. | 4.75 | 4.24, one run each |
| [Word lists](compact-attribute-sets.md) in the sets, for 106 MiB | 3.4 to 3.8 for the load alone | 4.1 to 4.3 |
| A fixed 64-byte copy instead of `memmove` into the store | 4.4 to 4.9 | 4.7 to 5.3. Not kept. |

Not tried: decoding a compact set straight into `bgp.Attributes`. It would save up to 0.4 core-seconds, and repeat the
parser's validation in a second place.
