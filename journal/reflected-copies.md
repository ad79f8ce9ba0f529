# Two reflectors' copies of one path

**Problem.** When a reflector failed or returned, its clients resent most of their table to every customer. The other reflector's copy of each path differs
only in CLUSTER_LIST, but a route was compared with its predecessor only if both had one source. In a burst, the best path also moves to the other copy and back.
[backbone-of-120.md](backbone-of-120.md#the-work-for-each-change) has the counts that showed it.

| Option | Assessment |
| --- | --- |
| Apply each export policy to both routes, as for a change of one source | It runs for each policy, delays urgent changes, and gives up after 0.5 s. Not built. |
| Compare in selection, with the previous best path | The result would have to survive the merging of changes that a commit has overtaken, and a source ID that is reused before the publication. Not built. |
| **Compare in the publisher, with the published route** (4e2f1093) | Chosen. It is one comparison of bytes for all external groups, and needs no state. |

**Invariant.** An external neighbor is sent nothing when the published route is replaced by one that differs only in its source, ORIGINATOR_ID and
CLUSTER_LIST, if both sources are internal and the neighbor's rules are unchanged. No export policy can match those three. Internal neighbors see the attributes,
and may be a source themselves, so they get the change as before. The standby records by the same rule. A successor resends the copies that were in flight, which is harmless.

The simulator has no reflectors, so its 2,500 passing seeds show only that nothing else broke. The RIB's model test and its simulated takeovers
now also run with mostly internal neighbors that send copies. They passed 400 and 1,500 seeds.

## The gain

12 routers with 1M prefixes on 8 CPUs, one run of 00381d8b and one with only this change, both under `perf`. The duplicates are a sample of one prefix in 1,024, scaled.

| | Before | After |
| --- | --- | --- |
| Unchanged routes sent to external neighbors when a reflector loses power | 115M | **32,000** |
| The same when it returns | 117M | **0** |
| The same in a burst of 15 s with one kill | 2.4M | 0.5M |
| CPU seconds of the power loss, and of the return | 178 and 247 | 153 and 261 |
| CPU seconds of 10 s of a burst | 57 | 60 |
| Cold start | 106 s | 86 s, but 114 s in a later run |

Three alternating runs of 64 routers with 250,000 prefixes on 32 cores showed no gain either: cold starts took 56 to 74 s before, and 55 to 63 s after.

**Wrong guess.** I expected those routes to be much of the CPU time. They are cheap for the sender, which encodes a route once and copies it. So the change spares the
neighbors, each of which would select a full table again, and does not fit more routers on a machine. The copies still cost a selection on both processors and a write to ten FIBs.

## A copy that expires

**Problem.** A model's audit stopped a reflector's processors. At its deadline, each client's cards moved the reflector's entries to their backup, a worse exit of their own, although the other
reflector had the same path and next hop. Up to 4,023 probes left by the wrong neighbor for 0.16 to 1.6 s, until the processor had installed that copy. An entry names one source, and a backup only on another port.

**Invariant.** The expiry of one copy of a path moves no traffic while another source has a copy that lasts.

| Option | Assessment |
| --- | --- |
| The cards keep an entry with a recursive next hop for 1 s | A full table takes longer to program, and an expired route would stay in use although a backup exists. Not built. |
| Two sources in an entry | It needs no processor at the deadline, but an entry has no spare bits. Not built. |
| A fresh copy always wins over a stale one | Every graceful restart of a reflector would move the table twice on each client, and a core router would send both moves on. Not built. |
| **It wins in the last quarter of the grace period** | Chosen. A restart that ends in time costs nothing, and 30 s suffice for a full table. A successor [derives it from the deadline](bugs/copy-lacks-imminent-expiry.md). |

A copy must have the same port, and tie in every step before the neighbor address, so no packet moves. One with a longer CLUSTER_LIST does not count: both reflectors of a dead
client would prefer each other's reflection, and then withdraw it. A client without a processor in that quarter still uses its backups from the deadline on.

With 574fb221, no probe left by a wrong neighbor in four runs of that audit scenario. Among 12 routers with 1M prefixes, none of 130,480 probes was lost, but [withdrawals were late](expiry-priority.md#what-remains).
