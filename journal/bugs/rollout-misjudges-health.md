# A rollout judged a worse router healthy

**Found by** a model that tested the operator's tools after 00381d8b.

| Missed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The loss of one of two parallel IS-IS adjacencies | The health counted the neighbors of the own LSP, which merges parallel links. | It also counts the circuits that are up. | `TestRolloutDetectsLossOfParallelAdjacency` |
| A crash of the standby | Only switchovers counted as failures. | The processors' crash reports count too. | `TestRolloutDetectsCrashOfStandby` |
| `fleet status` said `protected` with `nonstop_routing: false` | Such a router lists no unprotected session. | It is `unprotected`, with that reason. | `TestFleetStatusWithoutNonstopRouting` |

The circuits are a second field, compared only if both readings have it. One field with a new meaning would have made a return to 00381d8b look like a loss.
65015211 made that very mistake with the crashes, as a reviewing model showed: any old report failed the upgrade from 00381d8b (`TestFleetUpgradeAfterEarlierCrash`). They have their own field now.

**Cost.** The health takes two more requests inside the router, of at most 250 ms, while the standby is synchronized.
