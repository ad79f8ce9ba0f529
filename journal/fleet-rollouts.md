# Rollouts and upgrades without a controller

**Problem.** Changing 400 routers was a shell loop over whole config files. It could not stop at a bad router, and an interruption left nobody knowing which routers had the change.

**Where the state is.** A local record alone is wrong whenever a response is lost. So the record only says which routers may have the change and from which revision, and it is written before each step. What really happened is read from the router: a commit's request ID names the rollout and that revision. Every commit is a confirmed one, so a client that dies and a change that cuts off management need no code of their own.

**Merging** runs on the router. A client that merged would have to fetch the config, which lacks its passwords, and could lose a concurrent commit. Aliases are expanded first, because a change to an anchored neighbor would otherwise change every neighbor that refers to it.

**What is worse.** Counting flaps was dropped before it was built: two neighbors in one batch reset each other's sessions. A percentage for each session would stop at a customer with five prefixes that withdraws one. The rule is a percentage of the totals, and no session at 0.

**Upgrades** (fcb7a79c). The service cannot write `/usr/bin/nsfr`, so the executable goes to the state directory, tied to the installed file that it replaces. The client orders the steps, and derives each from the router's state. One decision cannot be the client's: on separate machines, a new processor that fails leaves no process there to take a request. So the supervisor itself reverts a selection after a crash. It replaces itself with `execve`, which keeps its pid for systemd and its children's exit statuses.

The first version took the installed path from a process's argument 0, which a test harness rewrites. The supervisor then ignored the selection, and the client restarted the standby for 150 s. The path is now in the environment, and the fifth restart is an error.

**Measurements.** Twenty routers with one card and no neighbors, and the client, shared 3 cores. For 400 entries each router was listed under 20 addresses.

| Command | Time |
| --- | --- |
| `fleet status`, 400 entries | 1.15, 1.17 and 1.19 s, of which the client used 0.5 s of CPU |
| The same with 20 unprotected and 5 silent | 1.62, 1.63 and 1.64 s, which is its timeout |
| `fleet commit --wait 0s`, 20 routers | 0.6 s, one run |
| `fleet upgrade --wait 0s`, 20 routers | 16 s, one run |
| `upgrade check` and `upgrade` at 60 x 1M with 20,000 changes/s, on 8 cores | 0.35 s and 7.8 s, one run. All 60 sessions continued. |
