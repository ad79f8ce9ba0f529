# Attribute validation and policy at ten million sets

## Problem

A recovery validates about 10.5 million attribute sets and runs import policy on each, so every
100 ns costs one core-second of a budget of 14.

## AS-path patterns

`BenchmarkPattern` in `internal/processor/policy`, on paths of 3 to 6 random AS numbers, one run, AMD EPYC:

| AS numbers in the alternation | `regexp` over the text | DFA over the binary path |
| --- | --- | --- |
| 1 | 2,120 ns | 25 ns |
| 20 | 2,594 ns | 24 ns |
| 1,000 | 83,861 ns | 38 ns |

`regexp` alone would take 22 core-seconds. The DFA comes from the same `regexp/syntax` program, so
the semantics are equal, and a property test compares the two. It consumes three decimal digits for
each lookup, at 4 kB for each state. Beyond 4,096 states a pattern uses `regexp`.

## The rest

The first profile of the main job showed 1.42 core-seconds in validation and 1.45 in policy.
`BenchmarkImport` in `internal/processor/policy` reproduces that with six generated feeds and a transit policy.
The machine was busy, so the table gives the minimum and the median of 75 runs in three alternating
rounds, in ns for each set. Each row adds to the one above.

| Change | Validation | With policy |
| --- | --- | --- |
| None | 61 / 113 | 146 / 261 |
| Straight-line decoding of ORIGIN, AS_PATH, NEXT_HOP | 68 / 114 | 148 / 247 |
| No recursion for large AS numbers in the DFA | 67 / 109 | 141 / 252 |
| A branch on the DFA's idle state, so that lookups overlap | 66 / 106 | 128 / 213 |
| Inlined term matching and community search | 67 / 107 | 132 / 231 |
| No community edits for selection | 67 / 107 | 112 / 183 |
| Straight-line decoding also with NEXT_HOP first | 41 / 69 | 83 / 140 |

The first fast path gained nothing because it never ran: `nsfr` and the emulators put NEXT_HOP first,
at a fixed offset that export can patch. It now accepts that order and the usual ascending one.
`FuzzFastPath` checks it against the general parser. Removing the recursion and inlining the term
matching are within the noise.

## Prefix lists

Each entry of a bart table holds the permitted lengths of its own and all covering ranges, so a test
is one longest-prefix match. With 500,000 random ranges, compiling takes 0.40 s and an uncached
lookup 330 ns. That is too slow for 60 million paths, so the result is a bit mask that the RIB caches
for each prefix, and a commit reuses unchanged lists.
