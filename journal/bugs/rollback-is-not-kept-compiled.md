# The automatic rollback of a large config was 5 s late

**Found by** an independent tester, a model, with a prefix list of 1M ranges on 2 CPUs.

**Symptom.** After a `config diff`, or on a processor that had restarted, the rollback took effect 5 to 6 s after its deadline. A crash just after it stopped routing for 7 s.

**Cause.** The rollback was fast only while its text happened to be in the cache of two parsed configs.

**Fix.** Each processor keeps the rollback compiled while a revision awaits confirmation. A new process compiles it before it takes a role.

**Cost.** The memory of one more config meanwhile, and one more compilation for a process that starts then. Neither was measured.

**Tests.** Black box: `TestLargeRollbackAfterDiff` and `TestCrashAtLargeRollback`. The commit's own compilation was [another bug](short-confirmed-commit-is-not-compiled.md).
