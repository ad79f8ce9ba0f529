# What release 0.6.0 removed and added

**Problem.** The known bugs of 0.5.0 were to be fixed by mechanisms that replace heuristics, so that the core would shrink. It did not: the same
commits added Ethernet, IS-IS, RPKI and upgrades, and their share was not counted apart.

Lines outside tests, from `git diff -M --shortstat 1e3181e 8096563e -- DIRECTORY ':!*_test.go'`. A rewritten line, or one that moved between the RIB's new packages, can count twice.

| Directory | Removed | Added |
| --- | --- | --- |
| `internal/processor` | 8,580 | 22,327 |
| `internal/linecard` | 702 | 5,817 |
| `internal/chassis` | 487 | 4,362 |
| `internal/supervisor` | 53 | 1,181 |
| All of `internal` | 11,065 | 56,692 |

A model counted these by name in the syntax trees of those four directories. A renamed one counts as removed and as added.

| | 0.5.0 | Removed | Added | 0.6.0 |
| --- | --- | --- | --- | --- |
| Timers: constants that are written as a duration | 200 | 11 | 105 | 294 |
| Flags: boolean fields of structs | 373 | 42 | 147 | 478 |

The removed ones include the marks of concurrent configs, which [one revision](one-revision.md) replaced, and the timers of the link probes, which [echo packets](echo.md) replaced.
