# Echo packets decide whether a link without BFD works

## Problem

A neighbor without the C bit may stop BFD when the router closes its BGP connection, as BIRD does. The link then looks like a dead one.
The card used to probe the neighbor's host with SYNs and UDP datagrams. [Those probes](bugs/silent-link-after-own-reset.md) were repaired five times, and four tests
still failed, in both directions: a rate limit on SYNs deleted the routes of a working link, and a link that carried only TCP stayed in use.
They asked whether the neighbor's control plane answers. The routes depend on whether it forwards.

## Options

| Option | Result |
| --- | --- |
| Repair the probes again | No rule on their answers passes both `TestLinkWithOnlyTCPAfterTakeover` and `TestPassiveSessionReconnectsLate`. |
| The echo function of RFC 5880 | Not built. It runs only while the session is Up, which is when it is not needed, and BIRD does not offer it. |
| An echo packet without negotiation, RFC 9747 (**chosen**) | All four tests pass. A dead link's routes went after 1.47 to 1.68 s (9 tests, one run each). The probes took about 1.4 s, or 3 s with a password. |

## Decisions

**The card decides alone.** Lost echoes confirm the BFD failure, as a C bit would, and the existing path takes the port down. So the session has no probe
state, the fabric no probe request, and the verdict needs no processor. It also covers a neighbor's own restart, which no probe did.
The risk is a neighbor that forwards a packet back out of its interface only in its control plane, to send a redirect. Its restart looks like a dead link. None was tested.

**Loss counts only if echoes returned shortly before BFD failed.** One test when BFD comes Up would be outdated by any later filter, so an echo follows every 5 s.
The cost is that a neighbor that forwards no echo keeps a dead link in use until the restart ends, where the probes' timeouts ended it after 3 or 6 s.
Those timeouts also deleted the routes of working links.

**The slow path sends, and the fast path only records the return.** The intervals are aligned to the clock, so a card's ports share one wakeup.
Losses are counted and not timed, and the count starts again when a receive buffer of the card overflows. Neither a starved nor a flooded card thus blames the link.

**14 losses.** `TestProbeWithQueueDelay` adds 800 ms of delay at once, and `TestLateDeadLinkAfterOwnReset` requires a verdict within 2 s.
The packet carries its time of sending, so a long round trip adds to that count.

**The source is the link address.** RFC 5881 advises one outside the subnet, to avoid redirects. The router need not have such an address, and
a neighbor's reverse-path check would drop it once the router's routes are gone.

**No session state machine.** RFC 9747 runs BFD's over the looped packets. Only the router reads them, and it needs one bit, so every packet says Up.

## Cost

With 60 idle neighbors without the C bit and BFD at 50 ms, all cards together used 0.0263, 0.0240 and 0.0244 cores, against 0.0244, 0.0254 and 0.0253 with the
probes (alternating runs of 20 s, on a busy machine). A forwarded GRE packet costs one more comparison of its TTL. Single rounds of `nsfr bench forwarding`
with 100,000 prefixes gave 233, 270 and 295 thousand packets a second against 247, 306 and 260, while the bare relay varied from 274 to 418. That resolves no difference.

## Tests

`linecard.TestEchoLossConfirmsAFailureOnlyIfEchoesReturnedBefore` has the rule. `backbone.TestEchoesDecideWhetherALinkWithoutBFDWorks` runs it with BIRD and FRR, in both
families, behind a strict reverse-path check. The black-box tests' neighbors used to forward nothing. They now forward, and their cuts include that.
