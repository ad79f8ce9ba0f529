# Exports stay shared while members have withdrawals of their own

**Problem.** A neighbor that becomes the source of a route needs a withdrawal, which must overtake its table transfer. It got a private urgent batch, which removed the prefix from
its backlog. No other member's batch then matched that backlog, and each member encoded the table by itself. Every such batch also allocated sets of 128 KiB.

| Option | Verdict |
| --- | --- |
| Expedite only above 8,192 pending changes | It leaves table transfers as they were, and delays the withdrawal for a paced neighbor. |
| Keep the prefix in the backlog after any private batch | That batch can announce the prefix, which is then sent twice. |
| A private batch of withdrawals alone, made at the publication | Chosen (`ee69188`). It needs no encoder, and the member omits its own route from the shared batch anyway. |
| Share a batch of which a member needs at least seven eighths, and omit the rest | Chosen too. Members that reconnect have different urgent changes, which end the sharing in the same way. |

**Result.** `rib/sharing_test.go` counts the encoded prefixes of 12 members with a table of 12,000, without a clock.

| Test | Without the change | With it, at most |
| --- | --- | --- |
| Each member wins 400 prefixes during the transfer | 20,800 | 16,400 |
| Bursts of 512 won prefixes | 11,009 | 5,632 |
| Each member reconnects with other repairs | 31,695 to 50,196 | 18,000 |

The benchmark shows no gain above its noise at 60 x 250,000 on 3 CPUs of an overloaded machine, in three alternate runs of two kills each. A graceful restart took 1.35 to 2.03 s before and 1.51 to 2.12 s after,
and a takeover 45 to 92 ms before and 41 to 124 ms after. In one profile each, encoding took 0.34 and 0.18 core-seconds. We did not measure 1M prefixes, where the loss had been found.
