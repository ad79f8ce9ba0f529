# A second takeover deleted the backup paths of a completely resent family

**Found by** a tester, a model.

**Symptom.** After a takeover, a neighbor sent End-of-RIB for IPv4 but not for IPv6. A second takeover kept only its best IPv4 paths, and 800 prefixes with a live backup were later withdrawn.

**Cause.** A copy made while a takeover awaits End-of-RIB has no marks for that takeover's stale paths, so the standby cannot repeat their sweep. The next copy waited for both families.

**Fix.** A copy lists the families that lack marks, and is repeated when one of them finishes. The router is not `ready` in between.

**Cost.** At most one more copy for each neighbor whose transfer pauses between its families. Time was not measured.

**Remainder.** A crash before that copy still keeps only the best paths. Copying the marks would close that window, and was not built.

**Tests.** `record/TestSecondTakeoverKeepsResentFamily` and `replication.TestFinishedFamilyIsCopiedAgain`.
