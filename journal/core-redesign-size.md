# What the new core removed and added

**Problem.** The redesign of release 0.4.0 was meant to replace accumulated special cases with six mechanisms. It removed
most of those cases, but the core grew by 55%, because the same commits added nonstop routing and the shared limits.

## Lines

Lines outside tests, from `git diff -M --shortstat fa3da71 e2ef413 -- DIRECTORY ':!*_test.go'`. `fa3da71` is release 0.3.0
after the move of its packages. A rewritten line counts as removed and as added.

| Under `internal/` | Before | Removed | Added | After |
| --- | --- | --- | --- | --- |
| `processor/rib` | 7,570 | 1,638 | 5,556 | 11,488 |
| `processor`, without its subdirectories | 1,938 | 439 | 1,380 | 2,879 |
| `processor/session` | 1,916 | 187 | 509 | 2,238 |
| `processor/recovery` | 183 | 70 | 50 | 163 |
| `processor/replication` | 0 | 0 | 1,748 | 1,748 |
| `linecard/relay` | 982 | 370 | 908 | 1,520 |
| `chassis/cardlink` | 1,199 | 190 | 1,048 | 2,057 |
| `chassis/fib` | 1,390 | 26 | 115 | 1,479 |
| Total | 15,178 | 2,920 | 11,314 | 23,572 |

Four files went entirely: `relay/splice.go` (133 lines), `rib/expiry.go` (101), `rib/slots.go` (71) and `rib/importquota.go` (55).
The mutex fields of `rib` and its subpackages went only from 23 to 22.

## Special cases

`git grep -w NAME` finds each of these names at `fa3da71`, and none in the router at `e2ef413`.

| Removed | Replaced by | Commit |
| --- | --- | --- |
| `isRepair`, `isMissedRepair`, `hasDisplacedBacklog`, `hasExpiredRoutes`, `sendExpiryRepairs`, `HoldExport`, `drainTime`, `sweepTime`, `observeExpiry`, `ExpediteSweeps`, `LoadExpiring`, `selectExpired` | [A priority on each change](export-priority.md) | `5666b6b` |
| `importSlots`, `importQuota`, `maxWithdrawalsPerPass`, `pauseImportForExport` | [The import scheduler](import-scheduler.md) | `a827145`, `5666b6b` |
| `packPreference` | One decision order in `order.go` | `a827145` |
| `AcceptsInputDelay` | A new fabric protocol version | `780d1dc` |

These remain:

| Remaining | Why |
| --- | --- |
| `delayedImportStream` | The restart state of a neighbor is still spread over `session`, `processor` and `rib`. The one state machine that would replace this barrier was not built. |
| `groupingPhase` | It is a [cache optimization](import-cache-misses.md). |
| `runAfterExpiry` | It is new: a timed pause of bulk work after a deadline that passed before the takeover, outside the scheduler. |
