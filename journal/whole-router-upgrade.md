# Upgrading every process

**Problem.** `nsfr upgrade` left the cards on the old executable, and had been tested only with copies of one build. With the card's handover it now replaces all processes (5f1ad21d).

**Design.** The command stays a client without state, which derives each step from what the processes report. The alternative, a state machine in the supervisor, would have to
survive the supervisor's own replacement and span three machines.

## What reading and the fault tests found

A model found all of these.

| Fault | Cause | Change |
| --- | --- | --- |
| After a package installation, a crash "returned" to the new file | The previous selection was "the installed executable". | The command names the digest to return to. A return has none, so it cannot be reverted to the broken file. |
| A new supervisor that crashes would loop until systemd gave up | The installed one changed to the selected file after each restart. | It counts those changes, stays after two, and the command goes back. |
| The standby could be stopped with no supervisor to replace it | That step must not wait for readiness, or a return could never begin. | It waits for the supervisor. |
| A repeated command was refused as "not ready" | The interrupted upgrade was itself the reason. | Readiness is required only to begin. |
| Killing the *old* card during a handover undid the upgrade | Its successor exited with an error, which counted as a crash of the new executable. | Such a successor exits cleanly, and only the command judges failed handovers. |
| Two commands at once undid each other | Each took the other's selection for a failure. | A superseded command just ends. |

Three failures were the new tests' own. A killed card comes back with the new executable, so it has no handover to be killed in. The loopback session was
sometimes anchored on the card that the test kills. And one refusal came from the first card, with other words, if the interruption had left that card old.

**A limit that stays.** The standby was killed about 15 ms after a planned switchover had begun. The processor that had resigned won the next epoch, but its demoted tables
could continue no session, so all of them restarted gracefully. The test had expected the same connections. It now expects only no loss and no change of an adjacency
there, as for a death of the active processor while the standby restarts. Closing this window needs a resigned processor that is a complete standby at once.

## Times

An AMD EPYC virtual machine, of which 12 CPUs were used. The new executable was a copy with another digest.

`nsfr bench upgrade --upgrades 4` (39683d84): 60 neighbors with 1M prefixes each, 20,000 changes/s, 8 CPUs for the router.

| Step | Shortest and longest of the 4 runs |
| --- | --- |
| The whole command | 7.9 to 9.0 s |
| Upload and checks | 0.4 to 1.1 s |
| The slower processor, until it is ready | 1.4 to 1.6 s |
| The slowest card | 0.38 to 0.44 s |
| The supervisor, which polls once a second | 1.3 to 2.2 s |

None of 2,335,214 probes was lost, no session reconnected, and no handover was abandoned. Peak memory was 1,994 MiB, against 1,674 before.

`examples/rolling-upgrade.sh`: 20 backbone routers with 100,000 prefixes, and 2,000 changes/s at one edge, all on those 12 CPUs. One run each.

| Flags of `fleet upgrade` | Time | Probes lost | Checker |
| --- | --- | --- | --- |
| The defaults: batches of 10, each judged after 10 s | 82 s | 0 of 1,063,500 | **P2 and Advertisements violated**: 12 withdrawals and 167 duplicates |
| `--batch 2 --wait 0s` | 73 s | 0 of 954,516 | Nothing violated |

In the first run, nine routers replaced their processors at once, the source of the burst among them. Takeovers took up to 3.3 s, and copying that router's standby 6.2 s.
The violations that the checker lists fall within that copy. All concern prefixes that the burst had changed earlier (`stable_route_event_count` is 0), and the final
tables are right. **They were true changes that arrived 10 to 16 s late**, and the checker allows 10 s. That is not fixed.

- The 12 withdrawals are of two prefixes at one router. Their source had withdrawn them 11.2 s earlier, and announced them again about 1 s after that.
- Each of the 75 prefixes with an event over 10 s late had changed between 4 s before that source's switchover and 9 s after it. The duplicates fit
  [the second reflector's copy](backbone-of-120.md#the-work-for-each-change) of such a change, which is sent again. The record does not show which copy won.
- During the copies, the median delay of a withdrawal was 1 to 4 s at the source's own neighbors, up to 7.7 s at the reflectors', and up to 11.4 s at other edges'.
  It fell to about 2 s when the last copy ended.

The likely cause is the ranks of a shared machine. Nine routers copied at nice 5, with nine times the weight of the reflectors' routing at nice 15. No run has varied that.

With 2,000 prefixes the rollout stopped at the router with the burst, because four of its neighbors had no accepted route when it was judged. Their feeds are tiny at that size.
