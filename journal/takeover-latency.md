# Takeover latency

**Problem.** The whole recovery has 50 ms, and the standby won its epoch 20 to 48 ms after SIGKILL.

## Noticing the exit

Every thread of an exiting process drops the address space and then the descriptor table. The last thread frees the
memory, and only then closes the shared table. A C program with 1 GiB and eight idle threads, 15 kills each, on a
shared machine:

| Milliseconds from SIGKILL to the notice, median and worst | 4 KiB pages | Huge pages |
| --- | --- | --- |
| An ordinary socket, two runs | 139, 196; 161, 230 | 0.4, 6.3; 6.6, 9.1 |
| A pidfd | 144, 193 | 0.4, 6.2 |
| A second process that shares the address space (`CLONE_VM`) | 0.22, 0.25 | 0.34, 3.3 |
| One thread with its own descriptor table | 0.18, 0.26 | 0.16, 0.20 |
| Two such threads (**chosen**) | 0.21, 0.29 | 0.18, 0.29 |

`CLONE_VM` also closes every other socket early. But it needs assembly for each architecture and counts twice in summed
PSS, and the OOM killer ends every process that shares the memory (not measured). One thread can be the last to exit,
and two cannot both be. They need no assembly, because each is a locked goroutine whose table is a copy made before the
process opens a socket. The dead processor's other connections still close late, so no step of a takeover waits for them.

An OOM kill was tried in an emulated guest with Linux 6.1 and 1 GiB, as an ordinary user: in six of six kills the notice
came before the ordinary descriptors closed, by 327 to 386 ms of emulated time.

## The election

The path was: unbound, pre-vote and reply, claim, fsync and vote, second commit, fsync and acknowledgement. Figures are
milliseconds from SIGKILL, as the median and the worst of the kills, from a build that logs each change of state. The
router had 8 cores of a busy machine, under `nsfr bench switchover`.

| Build, 200,000 prefixes, two runs of 8 kills | Epoch won | Routing starts | Known to all cards |
| --- | --- | --- | --- |
| 1. The notice; no pre-vote after an exit; routing before the second commit; messages written by their goroutine | 3.9, 5.7; 3.6, 5.2 | 4.4, 7.7; 4.3, 6.0 | 6.0, 9.2; 4.5, 5.8 |
| 2. Also: the claim waits for no message; cards do not tell each other the epoch; the second fsync waits 50 ms (**chosen**) | 2.9, 4.3; 2.8, 5.7 | 3.2, 4.7; 3.4, 6.4 | 5.5, 9.0; 4.0, 6.4 |
| 3. Also: the processor's real-time thread writes its messages | 2.4, 4.5; 3.2, 4.5 | 2.5, 4.7; 3.2, 6.0 | 4.3, 7.6; 4.0, 5.3 |

| Build, the main job, 10 kills | First notice | Epoch won | Routing starts | Known to all cards |
| --- | --- | --- | --- | --- |
| 2 | 0.31, 0.35 | 3.0, 5.3 | 3.4, 5.9 | 4.0, 12.6 |
| 3 | 0.28, 0.36 | 2.5, 4.4 | 2.8, 5.2 | 3.9, 7.2 |

The changes within one row were not measured apart. Build 3 avoids that a woken card preempts the standby between two
of its writes. It gains about 0.5 ms here and nothing in two noisier runs, and needs a second write path, so it was
left out. What remains is the wait for a CPU, and one fsync of 0.6 ms.

After SIGSTOP the epoch was won in 779 to 970 ms, and the recovery took 0.82 to 1.02 s (4 signals). The heartbeat
timeout dominates.

## What stays

- **The fsync of the vote.** A restarted process relearns its epoch from the others, so the fsync looks redundant. It is
  not when a majority restarts together: they would forget the epoch, and accept the previous one again.
- **The second commit.** It still supersedes a version that no voter had, and reads and commits wait for it. Routing
  need not, if the winner knows its config to be committed. Without that condition the simulation fails at once.

Messages are now written without a lock, by their goroutine and by the thread that repeats them. An earlier design
rejected that because a repetition can overtake a newer message ([heartbeats](heartbeats-under-load.md)). The receiver
drops it by its stamp, and a checksum exposes a truncated one. Writing routine heartbeats from that thread again saved
no CPU time.
