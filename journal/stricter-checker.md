# A checker for nonstop routing, and for routers that lie

## Problem

The checker assumed that every takeover reconnects, and it believed the router in several places. A router that withheld
its FIB batches for 8 s passed with a better time, because the lab dumped only after the router had reported
convergence. Repeated tables, non-best paths and backup ports were never compared. A prefix that changed near a restart
was excluded altogether, which hid spurious withdrawals under a carrier's policy.

## The cards at the deadline

| Option | Result |
| --- | --- |
| End the recovery when the cards' status shows the new epoch | Built and removed. A card adopts the epoch in the handshake, before any batch, so the router that withheld its batches still measured 0.55 s. |
| Dump exactly 5 s after the detection | Not built. The window then excludes every change after the detection, and under nonstop routing nearly none comes before it. |
| Dump 5.25 s after it, unless a converged dump comes first | Chosen. It found 128 wrong entries at 2,000 changes/s. The limit is 250 ms longer for older changes. |

The checker's `recovery_seconds` is therefore still the router's report, except that a wrong entry at the deadline
overrides it. Only the benchmark, which plants its own changes, measures milliseconds from outside.

## Paths and duplicates

An MRT dump of 60M paths is gigabytes. Counts cover every session and find a lost path. Attributes are read for about
1M paths in each dump, from the sessions in turn. Importing the feeds a second time for the backup port made the check
of two dumps at 60 x 1M take 134 CPU seconds. Keeping the second rank in the first pass takes 85, and slows the solution
of one prefix on 400 routers from 1.4 to 1.6 ms (one run each, on a shared machine).

A counter of duplicates has no bound, since the prefixes in flight depend on the churn. Each sampled duplicate is logged
instead, and judged against the churn log like a withdrawal. The first run of random faults had 8, when a router
recovered while a link elsewhere was reset. Duplicates are allowed in that state.

In a sampled fleet, the neighbors' digests belonged to other prefixes than the dump's sample unless its random offset
was 0, so they were almost never compared. They now have a pass of their own.

## Changed prefixes

A router may apply the changes of different neighbors in any order, so a withdrawal is wrong only if every combination
of their routes is exported. With the hold on withdrawals disabled, that finds 1,232 withdrawals in
`broken/p2-early-withdrawal`. Several routers can pass through a state without any path, so the rule covers only routers
without links.

## Wrong guesses

- A missed End-of-RIB deadline was reported only if the neighbor deleted a route. A router that resent everything and
  omitted the marker passed, until its broken scenario failed to fail.
- Attributing a late loss to the first restart within 2.5 s, instead of the last, excluded 151,920 entries in
  `overlap-rapid-crashes`.
- Requiring the router's End-of-RIB in time while another neighbor is absent contradicts that neighbor's own grace period.
  Only a missing marker no longer explains a late End-of-RIB.
- A restarter may give a neighbor up 500 ms before the deadline. The lab then saw a quiet network while the checker still
  allowed the old routes, and P5 was not exercised. The lab now waits for the deadline.
