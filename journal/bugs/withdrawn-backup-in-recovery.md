# A recovery kept the backup port of a neighbor that had withdrawn the prefix

**Found by** the [simulator](../../docs/simulator.md), in about one seed in a hundred.

**Symptom.** A successor without tables awaited one neighbor. Another had sent its End-of-RIB, or had missed its deadline while connected, and
stayed the backup of prefixes that it no longer announced. At the first neighbor's deadline the cards forwarded those prefixes to it. Without a
processor that lasted for another grace period.

**Cause.** [The earlier fix](expired-backup-in-recovery.md) removed such backups only at a helper's deadline and at a flush.

**Fix.** Once a second, a recovery removes every backup port whose neighbors neither have an accepted path nor may resend one. An abandoned End-of-RIB
removes them at once, before the cards stop hiding them.

**Rejected, by reasoning.** A pass at each End-of-RIB would cost prefixes times neighbors, and would miss explicit withdrawals.

**Wrong guess.** The first version looked only at pinned and unresolved entries. An entry that has moved to a resent path keeps an awaited
backup too, which one seed in 400 showed. Later seeds showed a path that the import policy rejects, and the port of a removed neighbor.

**Remainder.** If both processors die within that second, the backup stays until its neighbor's next deadline.

**Cost.** One pass over each family for each second of a recovery. It was not measured.

**Tests.** `rib.TestRecoveryRemovesOnlyWithdrawnBackups`, and the simulator's checks `wrong-backup` and `wrong-entry`.
