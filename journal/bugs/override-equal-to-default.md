# A setting that equaled its default was acknowledged and not stored

**Found by** a model that tested 00381d8b.

**Symptom.** A neighbor got `export: accept` of its own while its peer group had the same. The commit said "No changes". A later change of
the group to `reject` withdrew that neighbor's routes.

**Cause.** A commit creates a revision only if the diff has a change, and the diff compared the configs after inheritance and defaults.
The same held for every default that derives from another setting: `graceful_restart`, `cluster_id`, the IS-IS timers and the transports.

**Fix.** A parsed config keeps a copy of the parts that completion fills in. The diff also compares those copies, and lists what the first
comparison has not.

| Option | Verdict |
| --- | --- |
| Store every text that differs | A change of comments or layout would create a revision, and `fleet commit` would no longer skip a router |
| Compare only the neighbors before inheritance | Leaves the other derived defaults |
| Decode both texts again when the diff is empty | Two more parses of up to 48 MiB, and `config diff` would hide the setting beside any other change |
| Keep the written settings | Chosen |

**Cost.** Writing out a default is now a revision. It resets nothing. Each parsed config has a second copy of its ports, interfaces and neighbors.
One row of `TestCompareNamesChangesAndResets` had asserted the old behavior for a BFD interval, and four round-trip tests now ignore the copy.

**Tests.** `TestOverrideEqualToPeerGroupIsStored`, `config.TestSettingThatEqualsItsDefaultIsAChange`.
