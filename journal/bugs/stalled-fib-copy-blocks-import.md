# A stalled copy of the FIB blocked import, and the reselection ignored a limit

**Found by** reading, by a model. Both were reproduced in unit tests only.

**Symptom.** While a standby did not read its copy of the FIB, a table that replaced a withdrawn one stopped at 21,000 of 50,000 routes.
Separately, the reselection after a commit took a further step when the best paths had exceeded their limit of bytes.

**Cause.** The copy pinned the prefix IDs until it had been read, and no limit could revoke that. Only the selector's own loop checked the limit of bytes.

**Fix.** The copy takes its prefixes at its start, and pins nothing afterwards. Every selection checks the limit after each batch.

**Cost.** One prefix for each entry in memory during the copy. Time was not measured.

**Tests.** `rib.TestUnreadCopyOfInstalledEntriesDelaysNoImport` and `rib.TestBestPathLimitInterruptsReselection`.
