# After an upgrade on a full disk, no processor was elected

**Found by** a model that tested the operator's tools, at `f7a2331`. Release 0.4.0 boots on a full state disk. With that disk's state, 0.5.0 had no active processor until space was freed.

**Cause.** A vote of format 1 has no history ID. Its first rewrite replaces both slots through a new file, so that no crash leaves two histories in one file. A full disk has no room for that file, and no process could vote.

**Fix.** If the new file fails with `ENOSPC` and the vote is the process's own, both slots are overwritten in place, the older one first. After a crash between the two, the reader returns the slot of format 1, which is the last vote that was acknowledged.

**Cost.** One more synchronous write, once, and only on a full disk.

**Test.** `router/TestUpgradeOnFullDisk`, which fails on `f7a2331`.
