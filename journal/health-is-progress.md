# Health is progress

**Problem.** Heartbeats showed that a process ran, not that it worked. A processor with a blocked log, a hung disk, no
free descriptor or half of its cards kept its lease and reported `ready`, and the FIBs expired under it. The opposite
mistake is as costly: a switchover caused by CPU shortage adds a recovery to the load.

## Stuck or slow

| Measure of "it had the CPU time" | Result |
| --- | --- |
| Elapsed time | Not built. It ends every starved process. |
| CPU time if any thread is runnable, else elapsed time | Failed. The sampler's own wakeup makes another thread runnable, and a test with a timeout of 1 s took 19 s. |
| Elapsed time less the run-queue wait from `schedstat`, and at least the CPU time | Wrong by reading: a flooded card's real-time thread has all the CPU time while its other threads starve. |
| The same, counting the CPU time of the lowest priority only (**chosen**) | The test takes the expected time. A process at nice 19 beside a busy one accumulates under half of the elapsed time. |

Work is polled, not reported: a callback that blocks on a lock is a stall too, and the hot paths need no call.
Selection may wait for the cards, so it counts as pending only while they are current. A stuck processor exits after
resigning, since its tables would make it a useless standby. It does not panic, because a panic blocks on a full pipe.

## Who should be active

| Guess | Why it was wrong | Rule |
| --- | --- | --- |
| Yield to a standby that reaches more cards. | A cut to one card would cause a switchover, which the simulation forbids. | Yield at half of the cards or fewer. The finer count decides only an election that happens anyway. |
| The active processor can see whether the standby is better. | At its descriptor limit it cannot connect to a respawned standby. | Every process reports which processors it finds capable, and a majority decides. |
| A hung disk needs no switchover once routing and rollbacks do not use it. | Commits stay refused for as long as it hangs. | Yield if that is hitless. |
| Yield as soon as the disk stalls. | If all processes share the disk, nobody can then write a vote. | The others flush while the active processor reports a stall, and it waits 6 s for their reports. |
| `ready` is false whenever `nsfr switchover` refuses. | Without nonstop routing, a neighbor that lacks graceful restart kept it false for ever. | That case refuses the command only. |

A probe that rewrites the vote file every 2 s would write 1.7 GB a day for each router. Opening the file finds a
read-only file system without I/O, and a flush of the clean file every 10 s finds a device that hangs.

## Cost

An idle router without ports, in milliseconds of CPU time a second, two runs each and side by side:

| Build | CPU time |
| --- | --- |
| Without the health checks | 26.6, 27.6 |
| Every check once a second, each as an event of the state machine | 30.4, 32.3 |
| No event without a change; cards probe and all processes signal the supervisor every 5 s (**chosen**) | 28.0, 28.8 |

Any event in the second half of a heartbeat interval sends the heartbeat early, and all other processes follow.

## Config files

A snapshot used to count as stored only with all of its 50 texts, and the cleanup deleted whatever did not count. One
damaged old text thus deleted the current config at the next start. Now a snapshot needs only its own text and that of
its rollback, those stay in memory, and only a later commit deletes anything.

While a commit awaits confirmation, other commits are refused. Accepting them and keeping the rollback would discard
an acknowledged change at the deadline.

## Supervisor

One abstract Unix socket, named after the fabric address, does four jobs: it excludes a second supervisor that runs a
copy of the state directory, carries the heartbeats, identifies a process whose directory is gone, and tells the
processors that a supervisor exists. A socket file would need a writable disk and a short path.
