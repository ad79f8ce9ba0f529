# The vote of a backup bypassed the restore's commit

- **Found by:** a model that tested 00381d8b.
- **Symptom:** On three machines, the restore runbook with a damaged backup left no processor active. An intact backup of the router's current epoch deleted the committed snapshot.
- **Cause:** A processor recognized a backup of its own history, and still started with that vote. On one machine the supervisor usually set it aside. On three it spread
  like any higher version, with no check of its text. Apart from that, storing a snapshot removed all before its predecessor, which a restore that skips revisions makes wrong.
- **Fix:** The vote of a backup never counts, in a process or in a supervisor's comparison. It becomes the `restore` file, so every restore is a commit.
  The store keeps the committed snapshot and its rollback, which replaces the special case for revision 1.
- **Option:** The supervisor could have set every backup aside. That leaves an archive after each restore, and two places that decide what a backup is.
- **Cost:** If both processors have lost their disks and the cards name an older revision than the backup's last two, the restore needs a new config history first.
- **Tests:** `router/TestDamagedBackupOverOlderMachineCopies`, `router/TestRestoreOverMachineCopiesOfSameEpoch`, `configstore.TestRestoredSnapshotKeepsTheCommittedOne`.
