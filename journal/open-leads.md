# Verdicts on leads, and open bugs

The testers named here are models. A lead was seen once or found by reading. The README lists the open bugs with their effects.

## Leads with a verdict

| Lead | Verdict |
| --- | --- |
| A removed neighbor gets no Cease in a takeover. A replay causes a false maximum-prefix reset. | Real, and fixed |
| An oversized best path loops the selection. A costly export policy, a new port or a new router ID stalls or misleads it. | Fixed. The new port has no test of its own. |
| Cards delete an expired route that has a valid backup. A returning card keeps an earlier deadline, or lacks the expiry log. | Real, and fixed |
| A pause of the whole router during a takeover closes protected connections. | Real, and fixed |
| A Hard Reset without a processor, or an AdminDown while the card forces Down, is lost. | Real, and fixed |
| A foreign disk enters through the renumbering runbook or a read-only card disk. | Real, and fixed |
| A full disk tears a log line. 1,000 ports on one address exhaust the UDP ports. | Real, and fixed |
| A trial session uses a held-down link. | Real, and fixed |
| There is no retry without capabilities. Wrong MP_REACH flags reset no session. | Real, and fixed |
| The death of an adopted or stopped processor is blamed on an UPDATE. | Real for a stopped one, and fixed. Not reproduced for an adopted one, whose replacement gets another crash record. |
| Four cuts between cards make a detour loop. | Real, and fixed |
| A broken relay ends a session. Large socket buffers overflow a card's input log. | Real, and fixed |
| One absent neighbor moves the entries of others. An expired backup port stays in a recovery. A deadline is late on a paused card. | Real, and fixed |
| A transfer that advances but does not finish leaves a slow reader about 1 s for the alternatives. | Real by reading, but only for a successor without paths. Not changed: an earlier replacement moves the prefixes that are still resent in time (`bugs/late-takeover-moves-prefixes.md`). |
| A reboot of a neighbor that no processor saw is swept only at its End-of-RIB. | Real by reading. Once the card has reset the connection, only BFD can show the reboot, since helpers send the same OPEN (`bugs/open-without-f-bit-in-recovery.md`). |
| A port whose BFD socket cannot be bound stays up. A card restart forgets a hold-down. | Real, and fixed |
| A connection is still open 3.5 s after the loss of both processors. | A pause of the card reproduces it, and breaks no promise: a card that has missed the time for a close sends a Cease at the deadline (`TestCardPausedAfterProcessorLoss`). |
| One card kill counts two flaps. | Not reproduced in 44 kills and 12 pauses |
| A takeover just after a large `--confirmed` commit closes protected connections. | Not reproduced: the cards hold them. It did stop routing for 4 s, which is [fixed](bugs/takeover-after-commit.md). |
| A promotion waits for the standby's pass over a costly export policy. | Real, and [fixed](bugs/promotion-waits-for-export.md) |
| The limit of best-path bytes does not interrupt the reselection. A stalled copy of the FIB blocks import. | Real, and [fixed](bugs/stalled-fib-copy-blocks-import.md). The reader of that copy is the standby, not a card. |
| On a small machine, a shared limit resets a neighbor below its own. The FIB has no limit in bytes. | [No fix is possible](bugs/shared-limits-reset-healthy-neighbors.md#small-machines) for the first. The limits of prefixes bound the FIB. |
| A successor defers its advertisements after an unrelated commit that its predecessor never applied. | Real by reading, and [fixed](bugs/commit-during-recovery.md). It has a unit test only. |
| A Hard Reset on a paused card, or a NOTIFICATION without graceful restart on an open socket, is lost in a takeover. | Real, and [fixed](bugs/final-notification-missed.md) |
| A lower `maximum_prefixes` spares a restarting neighbor. | Real, and [fixed](bugs/prefix-limit-during-restart.md) |
| A dump of best paths omits prefixes during a recovery. | Real, and [fixed](bugs/best-dump-omits-pinned-prefix.md). It has a unit test only. |
| Disabling a port, a new link-local interface or a new local BFD endpoint returns a failed link to use. | Real, and [fixed](bugs/disabled-port-revives-failed-link.md) |
| A limit that is exceeded before a successor has published itself as active resets no session. | Real by reading, and [fixed](bugs/eviction-during-takeover-resets-no-session.md). It has a unit test only. |
| A route that is first resent with `no-export` in a recovery stays at the neighbors until End-of-RIB. | Real, and [open](bugs/route-first-resent-with-no-export.md) |
| Links with a long round trip | Two bugs in BFD, both fixed |
| `next_hop_self: false`, the refusal of another state format, the fabric key and BFD's TTL check | No further bug, in few runs |
| `scenarios/long/group-faults.yaml` fails. | On 8 CPUs it failed only P2, for [a real bug](bugs/trial-replays-withdrawn-routes.md). Its earlier failures of Forwarding and Advertisements, on 3 shared CPUs, did not recur. |

## Simulator seeds with a verdict

Each replays at the commit named. No check and no router code has changed for them.

- **305456 at 82b545fd (`wrong-entry`): a checker error.** A restarting neighbor had resent its IPv6 routes without End-of-RIB. A graceful `clear` made them stale again under
  the first deadline, since no further loss extends it. The switchover came 10 µs later and kept that deadline. The neighbor saw the close only after the switchover, so
  `Model.Disconnect` took it for the takeover's, which gives resent routes a new deadline. In a trial where the `clear` reset `isHelped`, the whole seed passed.
- **201395 at 0af009cb (`closed-connection`): a checker error.** A commit turned nonstop routing off while a card's connection awaited its successor. Without the setting,
  `hasSuccessor` is false, so the card reset the connection 1 s after the config was applied. The session restarted gracefully, as configured. The check reads the setting only at
  the crash. In a trial where such a commit permitted the late card's close, the whole seed passed.
- **103875 at 4ff1403d (`retained-routes`): a checker error, about a real delay.** The neighbor's anchor was paused for 4 s at the loss of both processors. The check excuses that,
  but `checkOutage` looks at the current anchor, and failed 70 ms after a successor had moved it. The delay itself is open: `startHandover` counts from when the card notices the loss,
  so the card took its reset for a timely one and scheduled no revocation. The neighbor's timer ended 5.1 s after the cards' deadline, where promise 2 allows 2 s.
  A fix would take the loss time from the deadline that the cards share.
- **303355 at 82b545fd (`retained-routes`): a real limit of the router, and open.** No anchor of this neighbor failed or moved. A successor reset its connection 1.1 s before the deadline.
  The neighbor dialed again, and another anchor, which was paused, got that connection on the [shared listener](anchors.md). The healthy anchor's revocation dials even a `passive`
  neighbor, but this one does not listen. So it still had the routes 2 s after the deadline. It keeps them until a connection reaches a running card or its own timer ends.
  The supervisor would kill the paused card after about 30 s.

## Leads without a verdict

- Not tested: real systemd, networks of routers with 1M prefixes, and the fast path of builds other than amd64.
- While an iBGP session outlasts a BFD failure, for up to 2 s, its routes with a next hop on another port stay usable.
- A commit just after the loss of both processors once advertised the old config's source with the new config's communities.
- A crash within about 30 ms of a neighbor's second reconnection once lost its unchanged backup paths.
- A damaged inode of `startup-config.yaml`, `token` or `history-id` at the top of the state directory stops the runbook for a new history.
- A processor that started on a read-only disk keeps its predecessor's `pid` after the disk is writable again.
- The commit of a config near 48 MiB can exceed the API's 64 MiB or the command's 30 s.
- A detour among more than 11 cards could exceed the ten slots of its search.
- `interop.TestReflectedRoutesAndBFDContinue` failed once on 3 shared CPUs, with a BFD timeout at FRR.
- By reading, a route that a neighbor retains after a takeover, and that its export then rejects, stays until End-of-RIB if [its check times out](bugs/withdrawal-of-filtered-table.md).
- `rib.Settings.NonstopRouting` is always true in the router, but false in most unit tests. Without the setting, `rib.TestQuietSwitchoverProgramsNothing` fails: a recovery without tables
  programs each resent entry again, for its fingerprint. The setting stays until that is avoided or accepted.
- A supervisor that restarts the process whose disk blocks reads may [not exit](bugs/hung-disk-pins-supervisor.md).
- An import commit during a recovery without tables once ended the hold on withdrawals while a restarting neighbor was resending, for 0.4 s.
- Three switchovers shortly after a costly commit once sent about 2,000 UPDATEs without a change.
- A second takeover while `ready` is false loses paths that are not best, once in a family whose End-of-RIB had arrived.
- A restore bypasses the wait for free IDs. A neighbor that is removed and added again with other import rules keeps its import revision.
- The recognition of a card's longer fork trusts the modification time of its vote file.
- After an expiry in `starved-takeover` without nonstop routing, 9,410 UPDATEs went out for unchanged prefixes.
- If both processors die between the storing and the application of a commit that replaces a port's peer, [unresolved entries](bugs/unresolved-entry-keeps-port-without-next-hop.md) stay on that port.
- A crash before the processor has noticed the second loss of a neighbor without the N bit [keeps its routes](bugs/crash-between-sweeps.md) until their deadline, by reading.
- `scenarios/overlap-crash-loop.yaml` failed twice on crowded CPUs. Its check of 7.5 s reads 24 cards in turn, and probably overran into the rightful expiry at 8 s.
- `scenarios/nonstop-both-processors.yaml` once failed Advertisements on crowded CPUs, 0.18 s after the recovery.
- A crash between the publication of a limit's reset and the close may leave that mark on a continued session, so that a second takeover deletes its routes.
- A standby may copy the hidden paths of an aborted replay just before their deletion. A second crash while a successor resumes a sweep may keep those routes until their deadline.
- `record/TestStarvedSuccessor` once failed, because two cards signalled BFD Down, while another model's routers overloaded three of the machine's CPUs. Whether the test's speakers were silent for their 400 ms is unknown.
- The audit once had probe delays of [50 and 101 ms](bugs/audit-charges-stalls-to-router.md) without a fault, and recorded no steal time then.
- Before its first copy, or after the standby has dropped it, a neighbor without End-of-RIB that keeps adding prefixes looks like a table transfer, and stays unprotected.
- In about 1,000 random episodes with overlapping faults, a tester's checker flagged brief advertisements of paths that were not best, a few withdrawals, and two resends after one commit. The three that were traced fit the documented behavior of a recovery or the known issues.
- After a card resets a connection within one epoch, a trickle of UPDATEs may keep a neighbor without graceful restart stale until its deadline.
- Renumbering and then removing an absent neighbor may send it no Cease. A restore from a read-only backup copies its modes.
- A commit that replaces a pending `--confirmed` one gives the standby only a tenth of the remaining time to compile.
- `record/TestShortCutOfStarvedCard` failed twice in CI, because the router's BFD was silent for over 150 ms. [One possible cause](bugs/bfd-waits-for-socket-lock.md) is fixed, but none is proven.
  A real-time thread on each CPU of a similar guest was 120 to 910 ms late in three bursts within an hour, under other load.
  A trace also showed the cards' real-time threads waiting for the process's memory-map lock on their first touch of a receive buffer, which a starved thread can hold.
- `relay.TestUrgentByteDoesNotStallTheConnection` stalled once under overload. Linux can answer a read at the urgent mark with EAGAIN while a signal is pending, and no new edge follows.

## From the last runs before release 0.6.0

- **A processor crashed once in `runtime.newstack`**, which [this fix](bugs/preemption-crashes-detached-thread.md) probably covers. It was in CI's small `bench upgrade`, when the upgrade restarted it as the standby. The test deleted the trace. I, a model, guessed that the runtime's
  request to preempt had reached a thread just after it had detached. About 90 s of detaching in a loop, during constant collections and stops of the world, did not reproduce that.
  The call graph has no recursion on that path either. 120 small and 20 full-size upgrades then had no crash.
- **`bench upgrade` at full size had false BFD failures** on one and on two cards, in two of three runs at `0af009cb`, beside another benchmark. No probe was lost, and no log was kept.
  Three runs of `00381d8b` had none, nor had those 20 upgrades, which used the same seeds on another guest.
- `scenarios/backbone-small` once had probes that were 86 ms late, with no loss and no measured stall. I was running eight other labs on those CPUs at idle priority.

## From the first fixes after 00381d8b

- Seed 10008638 at 250d69cf (`unexplained-route`): a commit lowers a neighbor's `maximum_prefixes`, and the active processor stops 20 ms later. Without nonstop routing, the successor
  advertises that neighbor's stale route under the new export policy. No fix has been tried.
- Untraced seeds: 11004106 at 73d76b64 (`wrong-entry`) and 14012112 at 256d67ea (`wrong-backup`). Five more failed on commits that were later rebased: `wrong-entry` just after an IGP cut,
  `unexplained-route`, `expired-route`, and one each beside and without a late card.
- `exitnotify.TestExitIsNoticedBeforeTheDescriptorsClose` failed once, with three packages on 4 CPUs: its notice came only 49 µs before the end of the output. It passed 50 runs on idle CPUs and 28
  beside 12 busy loops.
- `backbone/TestNeighborsNoticeNoFailureOfAProcessorMachine` probably failed once in 7 runs, with all tests of separate machines at once on 4 CPUs. Its verdict was not kept.
- `record/TestQuietSwitchoverAfterInterruptedCommit` and `backbone/TestSilentNextHopCausesUnreachable` now pass, but nobody has traced why. They stay expected failures until then.
- A tester's record once had 266,982 announcements of an older version, from 3 s after a crash of a ready router. Its sender could reorder versions then, and 46 later rounds had none.
- The wait of a commit's work for a slow standby has no total limit. End-of-RIB took 12 s beside one.
- `fib_change_count` omits changes of backups and multipath sets, so a test that requires no FIB change cannot see those.
- With 500,000 commented list entries, a merge of one line takes 26 s of its 30, and `support-bundle` omits the config. A wrong IS-IS password or a card's crash may escape a rollout's judgment.
- By reading: a commit while a card is late may withdraw a live route. A reassigned IS-IS ID briefly misroutes covered BGP paths. An IPv4-only shortest link leaves IPv6 without a route.
- By reading: the standby offers its RPKI records only once, so after a failed offer older ones can replace them. A route that gains `no-export` while a neighbor is not reading can stay
  until End-of-RIB, if the loss of both processors and a switchover precede that neighbor's return. A rollback that keeps the tokens does not name those that it would have removed.
- Seeds 16002094, 16003480 and 16004379 of 5,000 at ce570fe3 (`lost-entry`) are untraced. The narrower permission for an omission beside a late card may be what shows them.
