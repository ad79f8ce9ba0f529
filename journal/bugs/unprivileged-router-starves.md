# Other load starved a router without CAP_SYS_NICE

**Found by** the project's own records ([recovery priority](../recovery-priority.md#beside-ordinary-processes)).

**Symptom.** Beside busy processes, a recovery by graceful restart outlasted the grace period, and neighbors deleted every route.

**Cause.** Cards and processors ranked 10 and 11 nice levels below the fast paths. With the privilege, the supervisor first raises the whole router by 11 levels. Without it they ran at nice 10 and 11, with a tenth of an ordinary thread's weight, and could never rise again.

**Fix.** A router that could not be raised narrows the distance instead: cards run at nice 1 and processors at 2, which keeps the order. The fast path still preempts them by its short time slice. `NSFR_KEEP_PRIORITY` and `NSFR_SHARED_MACHINE` keep the old values.

**Not built.** A session of its own would give the router one share and keep the 11 levels within it. But that needs `sched_autogroup_enabled` and no CPU cgroup, and detaches the router from its terminal.

**Cost.** Less margin for P1 without any privilege. Each row is one run of `nsfr bench switchover --nonstop-routing=false` without `CAP_SYS_NICE`, on a busy host with Linux 7.3. None lost a probe or a BFD session. Linux before 6.12 ignores the time slice, and we did not measure it.

| Router | Load | Longest probe gap before | After |
| --- | --- | --- | --- |
| 2 cores | 200,000 prefixes, 48,000 probes/s, 2 kills | 20 ms | 30 ms |
| 1 core | 100,000 prefixes, 20,000 probes/s, 3 kills | | 34 ms |

**Tests.** `TestRouterWithoutPrivilegeStaysNearItsInheritedPriority`, and the black-box test `TestBusyHostWithoutPrivilege`. Its first version, with 200,000 prefixes, passed without the fix.
