# What a neighbor may hold

**Problem.** Six black-box tests, which models wrote, showed one fault: the router did not know which prefixes a neighbor holds.
Five mechanisms each guessed a part: a set of displaced prefixes for all neighbors, a set for each connection, a record of missed changes,
and two logs of 4,096 withdrawals. A successor counted every route as advertised to a neighbor in a transfer, so a filtered peer got 600,000
withdrawals. The logs were too short for one neighbor and wrong for the next. A neighbor that was not reading was unprotected after every change of the standby.

**Rule.** A neighbor is sent a withdrawal exactly when it may hold the prefix and has no route for it.

## Across connections (`6f940d7`)

| Option | Verdict |
| --- | --- |
| Save the set, and record the missed changes beside it, as before | It repeats the logic of a slow reader, with other corner cases. |
| Keep the absent neighbor in its update group, like a reader that is blocked | Chosen. The next stream takes over its set and its backlog, and the rules of urgency need no second copy. |

## Unread withdrawals (`bbd2cde`, `7957e26`, `db65a19`)

| Option | Verdict, by reasoning |
| --- | --- |
| A set of prefix IDs on the processor, copied to the standby | It keeps IDs from being freed, and the loss of both processors loses it. |
| The FIB's log with a time limit | It lacks the withdrawals that a policy causes, and after the loss of both processors nothing tells which neighbor had a prefix. |
| A log for each neighbor on its card | Chosen. Only the card sees how a connection ends, and it outlives both processors. |

The card does not see the output that it has yet to accept, which is everything behind a paced port. So the processor logs its last 2 MiB of output too,
and the card reports how many bytes of withdrawals it has accepted. Equal messages of over 1 KiB share their memory within a process.

TCP cannot prove that an application has read something. A window that is wide open still hides a few unread bytes. An orderly close is a proof, and otherwise the
card relies on the hold time. An error costs only time, since End-of-RIB removes the route.

A first design gave each new connection the card's whole log. The card logs the repeats too, so each interrupted transfer would have doubled it. One epoch now gets each withdrawal once.

**What got worse.** The FIB's log also had removals that were never sent. If both processors die, or a session restarts whose reader is further behind than the
standby's journal, those then waited for End-of-RIB, which `router/TestUnsentWithdrawalAfterLossOfBothProcessors` showed.

So the FIB's log has returned, with the position and the source of each removal. The neighbor's card adds those after the neighbor's last watermark to the unread withdrawals,
which leaves out the old ones. We rejected copying the owed prefixes to the card at intervals, since that misses the withdrawals in flight at the crash.
The cost is a needless withdrawal of a prefix that came and went after the watermark, or that the neighbor's policy rejected by its attributes.

## A successor's knowledge (`6f940d7`, `00af990`)

| Option | Verdict |
| --- | --- |
| The standby never clears a bit until a watermark confirms it | Wrong. The standby can get a commit before input that the active processor exported under the old rules, and then never records that route. |
| Evaluate the old rules over the table at the takeover | Right, but it adds a pass over the table to the takeover for each policy. |
| Presume that the neighbor holds what passes the rules in its watermark, and evaluate those when a route is replaced or rejected | Chosen. The takeover evaluates nothing. It also replaced two timeouts that guessed a result. |
| Send every set to each new standby | 4 MB for each neighbor, nearly all of which the standby derives anyway. It gets only the prefixes that an absent or lagging neighbor is owed. |

The simulator then still found a needless withdrawal in 18 of 150 seeds. Those routes had been in flight at the crash, so the successor had no attributes to evaluate.
It now applies the part of the policy that depends on the prefix alone, which left 3 of 1,800 seeds. All three were answers to a restarting neighbor's queries, which are intended,
and the check now allows those. A filter by community or AS path still causes needless withdrawals of routes in flight. To remove them, the standby would have to
prove that it has recorded each state that the cards have had, under the same rules. A mistake there leaves a dead route for ever, so we did not build it.
We took that remainder for small, which was wrong. A tester, a model, showed that it is every change since a slow reader's watermark: 20,000 withdrawals in `router/TestCrashWithLaggingFilteredPeer`.

That filter exposed a real loss, which the simulator found in about one seed of 2,000. A commit does not reach an unresolved route, but the watermark showed the new rules as complete.
After a second crash nothing told the successor of the old ones, and the neighbor kept the route for ever. The watermark now names them until the presumption ends (`8eb9b1e`).
A successor that has never had those rules presumes that they pass everything, which can cause needless withdrawals too.

## Replaced routes and revisions (`81165ea1`, `df3c15ab`)

| Gap | Options | Choice |
| --- | --- | --- |
| The changes since a slow reader's watermark | Keep a bit for each neighbor and change. Or keep the replaced routes once for all neighbors, and evaluate them at the promotion. | The routes. The standby evaluates nothing more, and a takeover without a slow reader has next to none. The 20,000 needless withdrawals became 0. |
| The rules from before a commit | Hashes of partial exports, with the replaced rules that the standby happened to have. Or the config revision, from which any standby can compile the rules. | The revision. It replaced three pieces of state, and covers a standby that started after the commit. |

Both are bounded, by 100 ms of evaluation for each core and by 8 revisions. Beyond that the successor presumes, which costs needless withdrawals and never a dead route.
The simulator no longer excludes such withdrawals.

## Memory (`29935f9`)

One prefix with a high ID made a set allocate 128 KiB, and a neighbor has about ten sets. Pages do not help: 1,500 scattered changes touch every page. A set now starts as a sorted list of words.

**Tests.** `rib/earlierroutes_test.go`, `rib/resume_test.go`, `relay/withdrawals_test.go`, the simulator's check `needless-withdrawal`, and in `router`:
`TestCrashAfterExportCommitWithdrawsNoFilteredRoute`, `TestSwitchoverDuringRefreshWithdrawsNoFilteredRoute`, `TestManyLostWithdrawalsAreRepeated`, `TestQuietRecoveryAfterOldRemovals`,
`TestWithdrawalBehindOldRemovals`, `TestCrashWithPausedReader`, `TestAdvertisedCountAfterCrash` and `TestRejectedRetainedRouteUnderCostlyExport`.
