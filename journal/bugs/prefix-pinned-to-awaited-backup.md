# A prefix stayed on an absent neighbor's backup port despite a live path

**Found by** independent testers (models).

**Symptom.** During a recovery, a prefix that was withdrawn and announced again, or that a third neighbor had, was forwarded to an absent
neighbor and withdrawn from the others for 107 s.

**Cause.** A prefix without a path falls back to its installed backup port. That entry was made by the function for entries from the cards,
which also pins them to their source until full selection.

**Fix** (`b5e36c5`). The fallback is not pinned, so the first path of any neighbor replaces it. That version lost the awaited port in the process,
and a second flap removed the prefix. The port now becomes the backup again.

**Cost.** Not measured.

**Tests.** `rib.TestLivePathReplacesAwaitedBackup`, `router/TestReannouncedPrefixDuring*` and `router/TestThirdPathDuringRecovery`.
