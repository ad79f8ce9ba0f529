# Recursive next hops are ports with a cost

A model designed, wrote and tested this. The FIB's part is in 39fe592, and the rest in caf7529.

## Problem

A path from a loopback neighbor leads to a remote router. A link failure must reroute a million such prefixes without touching them,
and both processors and all cards must agree on what an entry means across takeovers.

## Who assigns the IDs

| Option | Cost |
| --- | --- |
| Each RIB interns next hops at import, and a layer translates its IDs to those of the stream. Planned, not built. | A translation at five calls, definitions ahead of each replication batch, and SPF before a promotion |
| **The active processor gives every IS-IS prefix an ID**, and both RIBs get those as ports. | IDs for prefixes that no path uses, and a new prefix is a change of the import rules. |

The second needs no translation and no new replication frame. The definitions are records on the cards, so a takeover runs no SPF.
A withdrawn prefix keeps its ID for 10 minutes, so a flap changes no class. A new prefix makes a neighbor's paths be evaluated again only
if one of them has no host route. What it cannot express is a next hop that only an import discovers, such as a route server's client ([dynamic next hops](dynamic-next-hops.md)).

## The entry

| Option | Cost |
| --- | --- |
| Every entry takes 64 bits in the stream, and an index into a pool in the trie. Planned, not built. | A hash lookup for every change, and IPv4 changes of 13 bytes instead of 9, also without IS-IS |
| **Only entries with a recursive next hop do.** No valid 32-bit entry lacks a source, so those words are the indexes. | Two forms, and one branch |

`BenchmarkLayout`, ns for each prefix, without recursive entries, three alternating runs on two busy cores:

| | Before | 39fe592 |
| --- | --- | --- |
| Uniform lookup | 73 to 85 | 80 to 100 |
| Update | 70 to 78 | 75 to 94 |
| Add and remove | 411 to 448 | 453 to 512 |

The compiler did not inline the decoder into the lookup, so caf7529 spells the common case out. Lookups then took 105 to 126 against 107 to 121, on a busier machine.
Tables of wide entries were not measured this way.

## The card of the loopback sessions

We first meant to spread them over the cards, with a shared listener that passes descriptors, and to move them when a card dies. Instead one
configured card owns all, as the neighbors of one derived port, so the relay did not change. Its death is a graceful restart of every
loopback session, and lost no ping in the test. A card that stays dead was not covered, so [the sessions now move](anchors.md).

## Results

`TestRepairRewritesNoBGPEntry` has three routers on two cores, and a ping every 5 ms. It counts lost pings.

| Event | 10,000 prefixes, 3 runs | 1,000,000 prefixes, 1 run |
| --- | --- | --- |
| Carrier loss, with alternates at both ends | 1, 1, 0 | 0 |
| Carrier loss, without an alternate for the replies | 22, 2, 1 | 1 |
| The link returns | 0 in five cases, and 1 | 0 and 2 |
| SIGKILL of the transit router's processor (1 run) | 0 | 0 |

The loss when a link returns was not traced. A loop between two routers that reroute a few milliseconds apart would explain it.

`BenchmarkIGPTakeover` has what 1,000 LSPs and 6,000 prefixes add to a takeover, in ms:

| Step | At first, 1 run | 67a7e19, 3 runs |
| --- | --- | --- |
| The card encodes the records | 1.9 | 0.4 to 0.6 |
| The successor adopts them | 3.1 | 2.0 to 2.2 |
| It indexes the next hops | 0.6 | 0.8 to 0.9 |
| It compares the RIB's ports | 2.1 | 0.7 to 0.8 |

Allocating slices at their final size gave the first and the last gain. That and not hashing each record again gave the second.
A standby that mirrored the records would remove the first two steps.
