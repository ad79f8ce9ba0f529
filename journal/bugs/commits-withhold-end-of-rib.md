# Repeated commits keep a table transfer from reaching End-of-RIB

**Found by** a model. It is open.

**Symptom.** A neighbor restarted, and could read the table in 16 s. With a commit of the source's import policy every 2 s, it had no End-of-RIB after the grace period of 120 s,
and 3,096 unchanged routes had not been resent. Commits of another neighbor's export policy did the same during a burst.

**Cause.** A transfer is protected only from commits that change the neighbor's own export rules. Any commit postpones the outdated prefixes, which return with their old
position, so the position that End-of-RIB waits for never advances.

**A failed attempt.** Every commit that outdates prefixes counted as an interruption. From the second one on, the pending prefixes of both priorities were the rest of the
transfer, and End-of-RIB followed once each had been sent. Both tests passed with that, but `rib.TestRIBMatchesModel` did not end within 8 minutes, in which its streams kept
encoding batches. We did not trace that, and dropped the change.

**Tests,** as expected failures: `router/TestImportCommitsWithholdEndOfRIB` and `router/TestUnrelatedCommitsWithholdEndOfRIBInBurst`.
