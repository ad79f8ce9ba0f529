# The strict reverse-path check dropped a customer's backup link

**Found by** a model that tested 00381d8b.

**Symptom.** A dual-homed customer's route had an iBGP path as its port, and the customer's interface as its backup. If the IS-IS path had an alternate, packets on that interface were dropped.

**Cause.** The check used the entry as resolved for forwarding, in which the alternate replaces the backup, and a recursive backup is removed.

**Fix.** One function finds a port on the interface for a next hop of any kind, and the check applies it to the port and to the backup.

**Cost.** An entry with two plain ports now skips the resolution. The others read the paths of a recursive backup too. This was not timed.

**Test.** Backbone: `TestStrictCheckAcceptsTheBackupOfAnIBGPRoute`.
