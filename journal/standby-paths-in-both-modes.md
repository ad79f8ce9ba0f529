# The standby holds the paths in both modes

**Problem.** Three bugs had one cause: a successor knew the FIB, but not the paths behind it. It froze a restarting neighbor's prefixes, withdrew
expired prefixes that had a replacement, and held withdrawals for unrelated transfers. Every attempt to guess from the FIB broke another promise
(`bugs/takeover-freezes-restarting-neighbor.md`, `bugs/expiry-withdraws-replaceable-prefixes.md`, `bugs/held-withdrawal-black-hole.md`).

**Design.**

- Replication always runs. `bgp.nonstop_routing` decides only whether connections continue, and `ready` waits for the standby's copy in both modes.
- The standby is behind in any burst, and a successor that may have missed a change can trust only best paths. So the card retains the input of every
  connection that the standby follows, protected or not, and keeps it after the connection has ended. The successor replays it, and its paths are then exact.
- A sweep at a deadline is not in the input, so the directory records it first (`Swept`).
- The successor adopts the paths as stale ones and does not enter recovery mode. Its neighbors still hold the previous processor's routes, so until its
  End-of-RIB each is sent the withdrawal of every lost route, ahead of the table. Otherwise only that marker would imply them.

**Rejected without building.** Replicating only while a neighbor restarts leaves the held withdrawals. Paths on the cards would cost their memory eight times,
and would survive the loss of both processors, which this design does not.

**Mistake.** At first any complete replay cleared the suspicion of a fatal UPDATE, even that of an earlier connection than the one that had carried it. It was found by reading.

**What stays.** A successor falls back to the best paths that the FIB confirms if the card's log lacks the input, if the neighbor has changed a path on a
connection that the standby does not know, or if the copy lacks the marks for a later sweep. Without tables it uses recovery mode. The failpoint `discard-standby-tables` keeps the scenarios
of that mode on it, and the black-box tests kill both processors.

**Cost.** `nsfr bench switchover --nonstop-routing=false` at 60 x 1M on a 32-vCPU EPYC guest, three runs of each, alternately. Every exercised promise held.
Nonstop routing was not measured again.

| | Before (`4838276`) | After (`a98958e`) |
| --- | --- | --- |
| Peak memory | 1,266 to 1,276 MiB | 1,781 to 1,845 MiB |
| From the takeover until the FIB has converged | 1.82 to 2.25 s | 2.32 to 3.04 s |
| Core-seconds | 12.7 to 15.3 | 17.0 to 22.1 |
| Duplicate routes, of 60M | 7,321 to 8,692 | 80,158 to 157,586 |
| Cold start | 3.8 to 5.4 s | 5.2 to 6.5 s |

So the setting no longer saves memory, which was the reason for it in `recovery-default.md`. An independent tester (a model) also found that an unforced
switchover just after a deadline withdrew replaceable prefixes in this mode. The same change fixed that (`record/TestSwitchoverAfterExpiry`).

**Tests.** `record/TestMissedInput*`, `record/TestWithdrawalOvertakesTransferOfAdoptedPaths`, `relay.TestInputOutlastsItsConnectionUntilARetentionOmitsIt`.
