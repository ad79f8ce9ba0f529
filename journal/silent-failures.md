# Silent failures

**Problem.** A processor that stops, or whose machine dies, closes no socket. Release 0.5.0 recovered from that after 0.9 to 1.0 s,
nearly all of it the heartbeat timeout. The target is 60 ms, with no needless takeover in an hour of bursts beside other load. The
test machine's hypervisor stops single CPUs for up to 100 ms, which is longer than any timeout that meets the target.

The floor is the worst stall that cannot be told from a failure, plus the takeover.

## Detection

| Option | Result |
| --- | --- |
| Fast heartbeats on every link | Rejected earlier: 0.25 cores on an idle router. |
| Beats to the standby, and each voter that gets no answer to a probe closes its link | The prototype: 62 to 72 ms in 6 runs. A card that is wrong alone loses its processor. |
| The same, but such a voter is only unbound (**chosen**) | A suspicion changes nothing until a majority shares it. The pre-vote and the fencing are those of any election. |

Beats and probes use TCP, beneath TLS. UDP would have needed its own authentication, and would have bypassed `fabric_paths` and the
simulator's network. A lost beat costs only a round of probes.

A probe waits in three steps, and a late step counts as one. So a pause of the whole machine needs no special case. Ten routers on
three CPUs were each paused 300 times for 10 to 100 ms, without a takeover (01e65878, d1cc1e6b).

## One stalled CPU

The prototype answered on the one thread that beats, which is pinned to a CPU. To imitate a stall, a real-time loop took each of three
CPUs in turn for 100 ms, 150 times. One run each, side by side:

| Who answers | Needless takeovers |
| --- | --- |
| One thread | 1, after which the timeout was 120 ms |
| One thread, or the Go runtime's reply to the standby | 1, likewise |
| Threads on three CPUs, or that reply (**chosen**) | 0, with 289 reports of a late beat |

I expected the runtime's reply to save the second row. It did not, and I did not find out why. The extra threads sleep until a probe.

## Idle cost

Eight cards and no ports, in cores, with three samples of 8 s on a saturated machine. The cards' 0.018 to 0.026 did not change.

| Variant | Active | Standby | Standby's wakeups a second |
| --- | --- | --- | --- |
| No beats | 0.005 to 0.008 | 0.003 to 0.006 | 78 to 110 |
| A goroutine reads the beats (01e65878) | 0.012 to 0.014 | 0.019 to 0.021 | 494 to 542 |
| A fast-path thread reads them (d1cc1e6b, **chosen**) | 0.012 to 0.017 | 0.009 to 0.013 | 163 to 195 |

I first chose the goroutine, to share its code with the simulator, and guessed 0.005 cores for it. It cost three times that. What remains
is one wakeup on each side for each of 83 beats a second: **0.013 to 0.016 cores** in all, of the router's target of 0.035. A longer interval with a
shorter probe would save a fifth, and tolerate shorter stalls. It was not tried. `bgp.silence_timeout: 1s` ends the beats.

## Back-off

A takeover counts as needless if the old processor returns within the heartbeat timeout. The mark is part of the switchover history,
which both processors already store and merge, so the back-off needs no state of its own. The benchmark's immediate SIGCONT made each of
its takeovers needless, so it now keeps the processor stopped for 1.1 s.

The links to the old processor stay open until they time out. With closed ones, a cut of 100 ms would be noticed to have ended only at
the next SYN, after 1 s.

## Results

`nsfr bench switchover --signal stop`, with 60 neighbors and 1M prefixes on 8 cores. The machine's load average was 20 to 140 on 32 CPUs.
Every promise held in every run.

| Build | Stops | Epoch won | Recovery | Median |
| --- | --- | --- | --- | --- |
| 01e65878, with the default of 30 ms | 5 | 21 to 30 ms | 52 to 64 ms | 58 ms |
| d1cc1e6b | 10 | 21 to 34 ms | 48 to **79** ms | 62 ms |
| c500c52f, at the highest load | 10 | 24 to 43 ms | 65 to **119** ms | 71 ms |
| 3c81dd1a | 5 | 25 to 33 ms | 47 to **62** ms | 52 ms |
| 3c81dd1a with SIGKILL, directly afterwards | 5 | 4 to 5 ms | 26 to 40 ms | 36 ms |
| Without real-time priority, so with 200 ms | 3 | 161 to 176 ms | 231 to 418 ms | 265 ms |

**The worst stop misses the target in each run.** The silence adds 20 to 30 ms to a takeover that took 26 to 40 ms here. No quiet machine was available.

Alternately with 0.5.0, with 16 neighbors and 100,000 prefixes on three CPUs that other builds also used, the worst of three stops took
1.04, 1.39 and 1.23 s against 0.21, 0.17 and 0.68 s. SIGKILL took up to 0.52 s there, so those outliers are not the detection's.

Needless takeovers were counted with 8 neighbors, 100,000 prefixes and 20,000 changes/s for 10 s in every 30. The routers ran at nice 15 among
builds and tests, at a load average of 70 to 190. That also slows the voters, which makes a confirmation less likely than on a machine of their own.

| Router | Duration | Late beats | Probes without an answer | Takeovers |
| --- | --- | --- | --- | --- |
| Real-time, with the goroutine | 65 min | 12 | 0 | 0 |
| Real-time, with the thread | 48 min | 54 | 0 | 0 |
| Unprivileged | 65 min | 109 | 0 | 0 |

The unprivileged router had 258 false BFD failures at that priority, so it was not ready, and sent no beats, for a part of the time.

## Tests that changed

Black-box tests that act while a stopped processor is still active passed with 30 ms, but no longer examined that interval. They set the
timeout to 1 s (a2712ff9). One failed: the random schedule required that stalls of 20 to 200 ms replace no processor. It now runs with
both timeouts (c46720bf).
