# On three machines, an abandoned disk replaced a later commit

- **Found by:** a model that tested 00381d8b. The model check of this fix found two more forms.
- **Symptom:** The router started from older copies of its disks, and acknowledged a commit. One machine then returned with its disk from before that start. A processor's
  disk silently replaced the commit if the other processor was absent. The cards' disk left no processor active.
- **Cause:** Three machines had a rule of their own. It never judged a card's vote, needed the answers of both other machines, and took no answer within 1 s as consent.
- **Fix:** One function without I/O judges every vote, from the disks that have answered so far (`diskSurvey.judgeVote`). Only its three quorum predicates know the layout.
  A supervisor's report now has each of its votes, and a fingerprint of each commit in a processor's history. A vote that could replace an acknowledged version,
  and that only absent disks could refute, is *disputed*, and its process waits.
- **The time of a vote.** A card holds no history, so a longer fork was recognized by the modification time of its vote file. `cp -r` loses that, and the election then
  stayed blocked. Each slot of the file now has the time at which its version was first stored, in padding that 00381d8b ignores. A vote without it still uses the file's time.
- **Options:**
  1. Derive each boot's epoch from the wall clock, so that abandoned disks are merely old. Every election would then depend on clocks.
  2. Always wait for all three machines. A router with one dead machine could not boot.
  3. Let the times settle a dispute while the third machine is absent. One bad disk and a wrong clock would then lose a commit. Waiting costs only time.
  4. Count disks, wait in a dispute, and use times only to find a conflict or when all have answered and the counts tie (**chosen**).
- **Wrong guesses.** My first version kept the old test for a fork, a majority of the disks with one snapshot. It passed my reasoning and failed the model check in five of
  seven layouts. An acknowledged commit may be on only 6 of 10 disks, and the bad disk may have been one of them, so the rest are no majority. On 00381d8b that also
  applied to one machine with one or two cards. The second version took one processor and a majority for proof that a version was never acknowledged. With an odd number of
  cards that processor can be the bad disk, and the cards can lag.
- **A regression of 22f47465**, found by another model's reading: a processor died just after it had stored a vote that no other process had, and the other continued. A boot without
  that other machine then left the cards waiting, with no bad disk. The votes are those of abandoned cards beside one acknowledged commit, so only the times can tell. A vote is now
  undisputed if it was stored after the processor's, and names its direct predecessor (`supervisor.TestBootAfterInterruptedCommitNeedsNoThirdMachine`). That is option 3 for this one case:
  it errs only with an abandoned disk, an absent machine and a wrong clock together. If the processor's clock is ahead, the cards still wait.
- **Cost:** Each start of a process reads the processors' current snapshots. On three machines a respawn now asks the other supervisors, and waits up to 1 s if neither answers.
  None of this was timed.
  A supervisor of 00381d8b reports no votes, so its disks are no evidence until it is upgraded.
- **Tests:** `router/TestAbandonedProcessorDiskBesideAbsentMachine`, `router/TestCardMachineWithAbandonedDisk`, `router/TestBootWithLongerForkWithoutFileTimes`.
  `supervisor.TestBootKeepsAcknowledgedCommit` is the model check. It draws elections, commits, interrupted commits, restores and starts from older copies, and boots
  with every subset of old, empty and slow disks. It runs the real decision, but takes the highest started vote in place of an election, and its clocks agree.
