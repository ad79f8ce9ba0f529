# Checks that became weaker between releases 0.4.0 and 0.5.0

**Problem.** A review of release 0.5.0 listed checks that excuse more than in `bc31373`. A model that had written none of them judged each.

## Duplicates after a stuck selection

`1e3181e` let the checker excuse duplicates in the table that follows a stuck selection, without tracing them. **The exception hid a fault of the router, and is removed.**

A faster scenario reproduces it without nonstop routing: stall the selection, churn 4,000 changes a second for 4 s, wait 10 s, and kill the active processor. Ten ran at once on 4 CPUs.

| Router | Runs | Runs with hundreds of duplicates in one neighbor's table |
| --- | --- | --- |
| 0.5.0 | 10 | 3, with 237 to 702 |
| 0.5.0, whose `scheduleDisplaced` omits the group's pending prefixes | 20 | 0 |
| After `6f940d7`, which deleted `scheduleDisplaced` | 30 | 0 |

**Cause.** A neighbor that connected just after the successor's first selection got the displaced prefixes in its own backlog, while its update group still had them pending. Each was sent from both.

**Other failures of those runs.** One run each of the last two rows had 1 and 4 duplicates after End-of-RIB, in recoveries that took 10 and 18 s on saturated CPUs. The exception did not cover that time.
Ten further runs of the last row are not in the table: their processors, those of the helper routers included, stopped answering together for about 30 s, for an unknown reason, and six failed.

**Wrong guess.** `ece4d9f` fixes the same kind of duplicate, but only after a change of the update group.

**Rejected.** Keeping the exception with a unit test (`5b8b101`). It would hide a return of the fault.

## The others

| Check | Decision | Reason |
| --- | --- | --- |
| The audit subtracts steal time | Kept | Without steal time the verdict is that of `bc31373`. No loss is excused, and the router's own part of a delay stays below 50 ms. A card's delay escapes only if, for every late probe, the hypervisor has stopped one of that probe's two cards for half of it. |
| `stuck-selection.yaml` tolerates P1 | Kept | Every violation of P1 counts in `stable_probe_failure_count` or `gap_after_takeover_count`, which must be 0, unless its prefix has changed and the takeover has not ended. `bc31373` tolerated those same wrong exits until the takeover began, and did not bound the losses of unchanged prefixes. The takeover's own duration is the only new excuse. |
| `TestSwitchoverKeepsTrialSession` repeats a refused switchover | Kept | `bc31373` lacks the test. The refusal is the documented behavior, and another test requires it. The repetition finds the first instant at which the router accepts, where the session must already survive. |
| A delay compared with 2 ns | Fixed by `568fcea` | The test could not pass. It now has the 2 s of its message, and runs in CI. |
| `long_tests.txt` | Fixed by `690e5de` | It lists only load and random tests again. |
| `external` with a whole router excuses every session | Kept | In `bc31373` it did so even for one port. Only `nonstop-fatal-update` uses it, and asserts the other sessions itself. With one port instead, that scenario violates only P2, because the lab does not record the processors' deaths. Recording them would make it stricter. |

## Two faults of the newer tests

- `TestAdvertisedCountAfterCrash` passes on release 0.5.0 with the 3 CPUs that CI gives it, because the standby is ready before the crash. `TestAdvertisedCountAfterEarlyCrash` fails there with 22,739 routes for 1.
- The costs of the tests with an unindexed policy were recorded before they had that failpoint, so up to six shared 4 CPUs. They now share none.

# Checks that changed after `e171376`

A model that had written none of these changes judged each.

## Stalls in scenarios

The old judgment was wrong as a test of the router: it failed a correct one whose card had no CPU. That a stall caused the three failures at `e171376` remains unproven.
[Its replacement](stalls-in-scenarios.md), `6ab20036`, passed three kinds of synthetic record that the old one failed. They fail again, in `TestOnlyStallsOfAProbesCardsShortenItsDelay`.

| Record | Rule now |
| --- | --- |
| A stall without steal time, which the guest's own software can cause | Steal time on that machine must confirm half of the stall. It did for all 21 real stalls of 25 ms or more in 20 records. |
| A delay of 60 ms beside a stall of 20 ms | The stalls must cover half of the delay, as in the audit. |
| 40 ms of loss during a stall, then a delay of 40 ms without one | Only stalls while the late probe was in transit count. |

**It cannot be exactly as strict.** A router's own delay passes in a run in which the hypervisor stops one of that probe's cards for half of it, and at most 50 ms remain.
A router cannot bring that about, so its fault fails the other runs.

## A reconnected neighbor on a late card

`d9ae4bf1` let the simulator excuse the loss of every session and path if one neighbor on the late card had just reconnected. **That hid a fault of the router.**
With the earlier rule, seed 152 of 600 with `-event crash-beside-late-card` failed at `1d7e2f52`, before its rebase: an End-of-RIB within the late input released the frozen prefixes, and an outdated
withdrawal removed two live routes for 2 ms. `df868790` fixes the router and restores the rule.

## The others

| Change | Decision | Reason |
| --- | --- | --- |
| The upgrade's fault test accepts a graceful restart if the successor dies in a planned switchover | **Weaker than its first version** | The expectation was lowered after it failed, and [the router's limit stays](whole-router-upgrade.md). No earlier test covered that instant. Loss and adjacencies are still checked. |
| A mutual restart excuses withdrawals before End-of-RIB for the rest of a seed | Kept | The old rule ended at convergence, but a card repeats a withdrawal until the neighbor must have read it. |
| The simulator judges a late rollback by the start of the read | Kept | A paused processor can return an old result late. A late rollback gains one read. |
| Three permissions for loopback neighbors in the simulator | Kept | Each concerns one neighbor whose own link or anchor has failed. Those events did not run by default before, and three excluded bugs are gone. |
| `bench deployed` holds the first half of its pauses and cuts for over a second | Kept | Those faults now meet the shortest silence timeout. The second half still has early returns. |
| The RPKI benchmark waits for an idle standby | Kept | It is new, and [the slower case is reported](daily-jobs.md). |
| A backbone with a carrier's policy starts without routes | Kept | The faults and their limits are the same, and routers still rejoin it under load. Its `cold_start_seconds` is not comparable with earlier figures. |
| Markers replace the router's own recovery time | Repaired by `e8dc59d0` | Without a usable marker, a takeover counted as recovered at once. It now counts as unobserved. |
| `TestIntervalsFollowTheBacklog` runs on a shared machine, and a default route that is only advertised has no port | Kept | The behavior changed on purpose, and each has a new test. |
| The tests of protocol versions, of `nsfr upgrade` and of three machines | Stricter | They now cover the cards and ranges of versions. |
| The example backbones bound `observed_recovery_seconds` instead of `recovery_seconds` | Kept | The latter includes the scenario's restarts of both processors. The bound now omits another router's resend after a reconnection. At `e171376` there was none. |

## The last changes, from `274bef61` to `77eac4ca`

Another model checked these by reading.

| Change | Verdict |
| --- | --- |
| The longer stops of the deployed benchmark (`45e63d82`) | **Less strict in one way.** About half of the faults now meet the silence timeout of 1 s, and nearly all did before. The others meet the short one, which few did. Counts from before and after are not comparable. |
| `TestTransferWaitsForRoundInsteadOfOverflowing` | Its copy now makes progress, as the router requires, and a stall may cost 3 s instead of 15. That left the 15 s untested, so a test was added. A healthy copy of one neighbor that takes over 3 s can now leave a transfer unprotected. |
| The handover's renamed failpoint | The same limits, but none holds both fast paths any more, or lies between the commit and the start of the successor's. A successor that fails in that start is now a crash of the card, where the old process went on before. |
| Each card removes a loopback address | After a removal and a quick return of the address, a late card can remove it again, for up to 5 s. |

# Checks that changed after `00381d8b`

A model that had written none of these changes judged each by reading. `long_tests.txt`, `expected_failures.txt`, the lab's checker and `examples/backbone-120.yaml` have no changed rule.

| Change | Verdict |
| --- | --- |
| `backbone-80.yaml` became `backbone-64.yaml` (`d1ccbfcf`) | **Weaker, and partly restored by `1a7a1a11`.** Its recovery bound had risen from 0.25 to 1 s after runs of 0.43 s, and a converged dump was gone. Both are back. It keeps fewer routers and probes, and another seed. |
| The deployed benchmark's neighbors have a receive buffer of 256 KiB instead of 6 MB (`82f917a1`) | **Another workload.** The limits are the same and more of a backlog meets a takeover, but times no longer include seconds of unread input. Figures from before and after are not comparable. |
| One BGP speaker for the black-box tests (`f3b8ef0a`) | As strict. The timers, buffers, OPENs and checks are the same, and every speaker now rejects an invalid header. |
| The division of the RIB | As strict. 25 tests have new names, and a comparison of each function's tokens found no lost assertion or changed limit. |
| `compileTagPolicy` has a second term (`0bc99d52`) | As strict. It keeps those commits off the new shortcut for communities, which has its own cases. |
| `TestStandbyReturnsWithNewTablesAfterASaturatedColdStart` (`519d3751`) | The standby now waits up to 1 s longer on purpose. The tolerance is the same, in five cases instead of two. |
| `TestImportWaitsForTheStandbyOnlyUntilTheTimeout` starts with a mirror (`ce7aba8a`) | The same assertions. Its old form fails, because an overflow before the first batch now delays no copy, which a new test requires. |
| Two tests of delayed transfers are removed (`a6b6c0f0`) | The delay is removed too, and the remaining test forbids it. No test bounds the FIB changes of saturated transfers any more. |
| A replaced neighbor without a session may have a new start time (`d45dc9d6`) | The test was wrong. It now requires the new time after every replacement, and no longer compares that neighbor's last error. |
| The simulator's transit routers answer a request on its own link (`547d183d`) | The model was wrong: an acknowledgement on one link canceled a request on another. No check changed. |
| The simulator accepts an UPDATE as evidence of a replaced entry (`0af009cb`) | It excuses more, but only what a sample of a card at that instant already excused. A test keeps the violation without either. |
| The audit's checks cover a backbone | As strict for one router, where no new exception applies. A duplicated probe now fails too. |
| The audit waits 3 minutes instead of 30 s for a backbone's cold start (`01ca4899`) | **Looser than its first version**, for that step only. No time is promised for it, and its comparison of tables already had 3 minutes. Steps with faults keep 30 s. |
| The lab sends a throttled process SIGCONT from a thread of high priority (`f532855f`) | The fault was wrong: a stop lasted up to 36 ms longer than specified. It is milder by that much, with the same slices and limits. |
