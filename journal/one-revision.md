# Selection and export follow one revision

**Problem.** In release 0.5.0 a policy tested every term, so 3,000 terms took 335 µs for each attribute set and a commit took minutes.
Routing had to go on meanwhile, so each prefix followed one of up to 16 earlier configs, with earlier exports, common routes and
equivalent routes beside them. That code caused 42 of the journal's 225 bugs, half of them in an earlier fix. Models that tested the
release still found a leak of 455,000 routes at a takeover, an early End-of-RIB, and a filter that took 30 s to reach 990 peers.

## Options

| Design | Verdict |
| --- | --- |
| Repair the earlier configs further | The fixes did not converge. |
| Evaluate the new config on both processors, and then activate it | Judged on paper. It needs the rules below anyway, for link failures and takeovers in its second pass, and an emergency filter would wait for the whole evaluation. |
| Make every policy fast, and always use the current revision | Kept |

## No policy is slow (`81aa64e`)

Each term is listed under keys of which a matching route must have one: AS numbers, communities or a prefix list. A commit was refused if
the terms of one key, or those without any, cost more than 64 units. `go test ./internal/processor/policy -bench Import`, one run, in
nanoseconds for each attribute set, of which parsing takes 43:

| Policy | Time |
| --- | --- |
| A typical transit policy | 83 |
| 3,000 terms `_N_` | 67 |
| 1,000 terms `^A(_[0-9]+)*_N$` | 60 |
| The limit: 63 patterns without a key, or 6 in the slow engine | 1,411 and 1,354 |

**Wrong guess.** The prototype took a pattern's keys from the numbers that begin a match. A filter that is generated from a customer's
AS set begins each term with the customer's own AS, so all terms had one key, and the limit would have refused it.
`findRequiredNumbers` now finds every set of numbers that a match must pass, and a term takes the one that the fewest others share.

**Wrong guess.** A limit for each key does not bound a route, which has many keys. A model that tested it had 64 overlapping prefix lists
with 60 terms each admitted, and a lost feed stayed advertised for 42 s, against 1.8 s with disjoint lists. The limit of 64 now applies
only to the terms without a key, and one of 256 to all terms of one route.

| What the 256 units cover | Verdict |
| --- | --- |
| The sum over all keys | Refuses 3,000 terms `_N_`. |
| The sum over all prefix lists | Refuses 64 disjoint lists with 60 terms each, which are cheap. |
| The lists that contain one prefix, and greedily the 10 AS numbers and 32 communities that add the most | Kept. A further key adds at most what the last chosen one did, so the cost is linear in the route's size. |

**Downstream filters.** Each of 100 terms `^64501(_64501)*(_N)*$` matches the path `64501`, so that AS was their only required number and
they were refused. Such a term is now listed under N and under "no AS but 64501". The second key omits the terms after the first one that
decides all such paths, so each path is tested against one term.

**Not built.** Merging the community edits of matching terms into one pass. The limit already bounds their number.

## One revision (`5dc3073`)

1. A selection first gives all paths of an outdated prefix their current classes.
2. An outdated route is neither encoded nor replaced. A neighbor that needs it waits, and up to 32,768 such prefixes are selected at once.
3. A successor commits the current revision before it sends.

The commit removed 1,547 lines outside the tests and added 772.

**Overtaken routes.** A commit can fall between a selection and its publication. The prototype sent duplicates then. Now the change
waits, and is merged into the prefix's next one, so the comparison is always with what the neighbor holds.

**Many neighbors.** The neighbors with the same history share the set of prefixes that they hold under replaced rules. Before, each had
its own, and every route visited each of them.

**Commits in a graceful restart.** Recovery mode keeps the installed sources, which a new import may not choose in the end.

| Rule until the full selection | Result |
| --- | --- |
| Send nothing | In the prototype, a slow reader deleted 5,000 to 19,000 of 40,000 routes. |
| Send everything under the current revision | Not run. A neighbor whose export the commit opens would get paths that neither config sends it in the end, which several tests forbid. |
| Send the routes of the earlier export (0.5.0) | After a takeover that export is unknown, and a slow reader deleted 10,300 routes. |
| Send the current revision's route if the earlier export policies pass it too | Kept. The earlier policies only filter, so no UPDATE mixes configs. |

**Wrong guess.** The first version also dropped 0.5.0's deferral of the sources whose import has changed, since the new config accepts
their paths. `TestUpdateOrderUnderOverlappingCommits` then saw 3,884 UPDATEs with the old config's source and the new config's tags,
after a crash without a standby. The deferral is back, and so is the recovery machine's check of End-of-RIB that it needs (removed in
`1d65367`). The route of such a source must also get the same UPDATE from every export policy of the history.

**Two bugs of the first version**, both found by `rib.TestSimulatedTakeovers`. The end of a postponement scheduled prefixes without a
route, so a resumed stream forgot an unresolved one that its neighbor held (`9c50e42`). The end of the hold on withdrawals overtook an
overtaken replacement, which first showed at schedule 398, beyond the default 100 (`656658c`). 6,000 schedules then passed.

## Commit time

`nsfr bench policy-change` at 60 x 1M, with the router and the emulators on the same 4 CPUs, beside other work. Seeds 781, 18175 and 26781.

| Version | All best paths move | Every export changes |
| --- | --- | --- |
| 0.5.0, one run | 2.8 s, 7.5 core-s | 7.9 s, 15.2 core-s |
| One revision, three runs | 3.3 to 3.4 s, 7.9 to 8.8 core-s | 2.4 s, 5.2 to 5.6 core-s |
| And two steps in flight, two runs (kept) | 2.3 and 2.9 s, 6.2 and 7.5 core-s | 2.4 and 2.6 s, 5.8 and 6.1 core-s |
| And one worker on the standby, two runs (dropped) | 3.2 and 3.8 s | 1.9 and 2.4 s |

The CPUs were saturated, and the profile is flat. The target of 1 s on 8 cores of its own was not measured here. The prefetch in the
reclassification took the prototype's pass from 10.8 to 5.9 core-seconds, and was not timed alone again.

**The benchmark's violation** in 0.5.0, new routes for unchanged prefixes, was lateness. The checker gives a commit 5 s, the first
violation came 5.03 s after it, and no route differed in the end. No run of the new code had one.

**Untried.** A commit that changes only exports still selects every prefix, which the profile suggests is a quarter of its CPU time.

## Ten fresh seeds

`nsfr bench policy-change` at 60 x 1M ran five times each at `77eac4ca` and `1eb3ee2e`, which have the same router, on an otherwise idle guest.
No FIB entry, path or advertised route differed in any run. Memory peaked at 2,004 to 2,309 MiB, against a target of 2,048.
