# A restore directly after the start was refused

- **Found by:** an independent tester, a model.
- **Symptom:** A script that followed the runbook as soon as the processor ran got "it came with a disk of another router". The tester also suspected that `cp -a` fails for an archive, whose files are hard links to the destination's.
- **Cause:** The marker that tells a backup from a replaced disk was created only with the first vote.
- **Fix:** The supervisor marks an empty disk before it starts the process. The runbook copies with `--remove-destination`, which also keeps it from writing through a link into an archive.
- **Cost:** Not measured.
- **Tests:** `router/TestRestoreBeforeFirstVote`, `router/TestRestoreFromArchive`
