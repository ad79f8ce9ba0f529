# A commit during a recovery leaked the paths of a feed that had already resent

**Found by** an independent tester (a model).

**Symptom.** One commit preferred a late feed and opened the export to an observer. The observer was sent the installed feed's 100 paths, which neither config sends it, until the late feed resent.

**Cause.** A resolved entry lost its pin at the commit, and the best path known so far was exported under the new rules.

**Fix.** If the commit changes an export too, the entry keeps its pin and becomes [provisional](deferral-covers-every-source.md), like one that is resent after the commit.

**Remainder,** by reading. An entry that has lost its pin before that commit follows the new config with the paths known so far.

**Cost.** If the commit also changes the import of the entry's source, that source's later attribute changes wait for the full selection.

**Tests.** `rib.TestCommitMakesResentRoutesProvisional` and `router/TestCommitAfterResendLeaksNoInstalledPath`.
