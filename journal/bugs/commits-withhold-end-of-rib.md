# Repeated commits keep a table transfer from ending

**Found by** a model that tested 3eb33345.

**Symptom.** A neighbor that needs 16 s for 1M routes restarts its session, while a commit changes a community of the source's import policy every 2 s. After the grace period
of 120 s it has no End-of-RIB, and about 3,000 routes have not been resent. With faster commits every route is resent, but End-of-RIB still does not follow.
During a burst that exceeds the neighbor's rate, commits of another neighbor's export policy withhold End-of-RIB too.

**Cause**, by reading. A prefix that a commit has postponed returns to the backlog with the position of the transfer (`releasePostponed`), and `dirtySet.extend` lowers
`laterSince` to it. Every later change of that backlog then counts as part of the transfer. `interruptedTransfer` prevents this only for a commit that changes the neighbor's own update group.

**Fix.** Open.

**Tests.** `router/TestImportCommitsWithholdEndOfRIB`, `router/TestUnrelatedCommitsWithholdEndOfRIBInBurst`.
