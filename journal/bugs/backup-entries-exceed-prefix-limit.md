# A recovery reset a neighbor that was below its `maximum_prefixes`

**Found by** an independent tester (a model), as a regression of 3bce703. The variant with a second crash was found during the fix.

**Symptom.** A peer with 5 routes and a limit of 10 was reset by an unrelated commit during a recovery, or lost its FIB entries at a second loss of both processors.

**Cause.** The check counted the neighbor's unresolved entries as a lower bound of its routes. They are none: an entry that moves to its backup port is attributed to the neighbor on that port,
although the path may be a reflector's with a third-party next hop.

**Fix.** The entries count only against a limit that has been lowered, and only if they are pinned, which those are not. The cards' directory holds the applied limit, so a successor can tell.

**Wrong guess.** Counting only pinned entries looked sufficient, because the tester's test passed with a second crash. A successor pins every entry, and the test had read the FIB too late.

**Remainder,** by reading. After such a second crash, a commit that lowers the limit still counted those entries. That is [fixed too](backup-entries-count-against-limit.md).

**Cost.** One more field in each neighbor's directory entry.

**Tests.** `router/Test*BackupEntriesExceedNo*PrefixLimit`.
