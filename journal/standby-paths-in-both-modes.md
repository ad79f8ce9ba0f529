# The standby holds the paths in both modes

**Problem.** Three bugs had one cause: a successor knew the FIB, but not the paths behind it. It froze a restarting neighbor's prefixes, withdrew
expired prefixes that had a replacement, and held withdrawals for unrelated transfers. Every attempt to guess from the FIB broke another promise
(`bug-takeover-freezes-restarting-neighbor.md`, `bug-expiry-withdraws-replaceable-prefixes.md`, `bug-held-withdrawal-black-hole.md`).

**Design.**

- Replication always runs. `bgp.nonstop_routing` decides only whether connections continue, and `ready` waits for the standby's copy in both modes.
- The standby is behind in any burst, and a successor that may have missed a change can trust only best paths. So the card retains the input of every
  connection that the standby follows, protected or not, and keeps it after the connection has ended. The successor replays it, and its paths are then exact.
- A sweep at a deadline is not in the input, so the directory records it first (`Swept`).
- The successor adopts the paths as stale ones and does not enter recovery mode. Its neighbors still hold the previous processor's routes, so until its
  End-of-RIB each is sent the withdrawal of every lost route, ahead of the table. Otherwise only that marker would imply them.

**Rejected without building.** Replicating only while a neighbor restarts leaves the held withdrawals. Paths on the cards would cost their memory eight times,
and would survive the loss of both processors, which this design does not.

**What stays.** A successor falls back to the best paths that the FIB confirms if the card's log lacks the input, if the neighbor has reconnected since the
standby's copy, or if the copy lacks the marks for a later sweep. Without tables it uses recovery mode. The failpoint `discard-standby-tables` keeps the scenarios
of that mode on it, and the black-box tests kill both processors.

**Tests.** `record/TestMissedInput*`, `record/TestWithdrawalOvertakesTransferOfAdoptedPaths`, `relay.TestInputOutlastsItsConnectionUntilARetentionOmitsIt`.
