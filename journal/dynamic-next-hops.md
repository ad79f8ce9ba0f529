# Next hops that only BGP discovers

A model designed, wrote and measured this. The RIB's part is aed75790, the cards' 791f4823 and the standby's cd2c9640.

## The port belongs to the attribute set

A path's class contained its port, and a neighbor has 254 classes. Behind a reflector with 400 exits nearly every path overflowed. Selection
evaluated each again, and any change of the IGP marked the whole column. Now a port other than the neighbor's own is stored beside the set's
ORIGINATOR_ID, in the same cache line. A next hop that a policy sets stays in the class, because it can depend on the prefix.

`BenchmarkIGPChange`: two reflectors, 1M prefixes, 400 exits, a tenth of the prefixes with two exits. CPU ms, three alternating runs on three busy cores:

| Change | Before | After |
| --- | --- | --- |
| An unused exit fails | 551, 737, 845 | 0.4, 0.4, 0.6 |
| A used exit fails (2,500 prefixes) | 618, 727, 747 | 12, 18, 24 |
| One cost changes its order | 544, 698, 792 | 12, 13, 17 |
| All costs rise alike | 591, 745, 773 | 0.3, 0.6, 0.7 |
| All costs reverse | 708, 737, 1,033 | 89, 92, 132 |

Three rules give this, and were not measured apart. Each Adj-RIB-In lists the ports that it uses, so an unused one costs no scan. A cost counts only
if it changes the order among used ports. And it counts only for a prefix with a backup, since all paths of any other share one port.
The last rule made the planned 1 s of coalescing unnecessary, so no timer was added.

A used exit still costs one scan of each column. An index from port to prefixes would remove that, for 4 bytes a path and work in every import.

With 60 eBGP feeds (`BenchmarkRecovery/cold-start`, 14 shared cores) the CPU time was 8.8, 10.2 and 11.3 s before, and 9.7, 9.8 and 10.7 s after.
The tables had 901 to 903 MiB, and then 901 to 904.

## Who assigns the IDs

A route server's client and a multipath set are known only once a path or a selection needs them, on both processors and in any order.

| Option | Why not, or its cost |
| --- | --- |
| The active processor assigns them and sends them as ports, as for IS-IS | Each new address evaluates all paths again. A successor that replays input with a new address would reject that route. |
| The ID is the host's offset in its subnet | Not for a /64, or for sets |
| **Each RIB numbers its own, and translates where entries enter and leave** | One branch for an ordinary entry, and one frame for the standby |

We expected to need a retention time, so that the standby never reads an ID that has been reused. It needs none: a definition outlives the last entry
that names it, so any later table of definitions reads each prefix's latest entry correctly. The 30 s between two collections serve only packets in
transit and slow cards. Local IDs are collected too. Otherwise a neighbor that reconnects with other addresses could use up all of them.

The first test with changing next hops passed even without the standby's frame. A successor programs whatever differs from its mirror, so the final
FIB was right. The test now also requires that a takeover after such a change rewrites no entry, and fails without the frame.

With 3,000 next hops and 100,000 prefixes from BIRD, all were resolved 1 s after the router's start, and takeovers lost no ping (one run).

The dynamic IDs took the upper half of the 16 bits, so IS-IS now routes 31,744 prefixes instead of 64,512.

## Choosing a member

| Option | A member leaves a set of four |
| --- | --- |
| Hash-threshold with a stored backup, as for IS-IS | Its flows all take one backup, and the new set then moves some flows of the others too. |
| **Rendezvous hashing** | Its flows spread over the other three, and no other flow moves. It costs two multiplications for each member, twice. |

The set includes the best path's port, so a change of the best path among the members moves no flow either. Forwarding over a set was not timed.

External paths have an exact tie-break, by which the filters drop a third equal path. With multipath, only the neighbors that may share
their AS with another lose that bound, so feeds of distinct ASes keep it.

At first, an entry that lost its source during a recovery moved to one awaited member and dropped the set. The flows of the other members then moved
until those had resent the prefix. One of ten loaded runs of the test with parallel links showed it. The set now keeps every member that is awaited.
