# The router in virtual time

## Problem

Of the journal's first 225 bugs, 0, 7 and 34 in each third came from an earlier fix. Each fix was judged by one black-box example, which takes seconds and
depends on the host. The takeover simulation in `internal/processor` runs in real time, at about 125 schedules a minute, and cannot repeat a failure.

## Options

| Option | Result |
| --- | --- |
| That simulation under `testing/synctest`, with TCP in memory | A prototype ran 1,500 schedules a minute on each core, but noticed only two of eight undone fixes. It assigns roles itself and reads the processor's private state, which four redesigns were about to change. |
| Whole processes, with real elections and commits, observed through their API and sockets | Chosen. About 250 seeds a minute on each core. The redesigns of commits, withdrawals, the standby's input and late cards landed while it was written, and needed no change of it but one rule about withdrawals. |
| The card's fast path too | Not built. It is a thread outside the Go scheduler, on real UDP sockets. |
| Pause a process by blocking its sockets | Rejected on paper: its timers would still run, so the code that discounts a pause would never be tested. The overlay holds its goroutines in the scheduler instead. |
| Fixed delays at a few stages | Kept, but a window between two steps without a delay was never hit. An event can now also fall on any lock of the routing code. |

A profile of eight seeds was flat: 13% page faults, 11% elections and heartbeats, 10% the checks of the FIB. So the speed was left as it is.

## The model

Comparing only the final tables misses every leak and false withdrawal. Predicting each UPDATE would need a second router. The model does neither:
it asks whether any revision and any paths that the router may still hold explain what it sees. That set shrinks to one choice 2 s after the last
input, so the same question finds wrong and late results, also while a neighbor is restarting or no processor runs.

Most of the work was the permitted behavior of a recovery without tables. About fifteen of the first violations were errors of the model. For example,
it applied the import policy to a path that the router had lost, and it expected a card to outlast a pause of 1.7 s, although the limit is 1 s less one heartbeat.

## What failed

- **The faults of single services did nothing at first.** They found a connection's service in the dialer's first write, which is only a frame header. 2,300 seeds passed
  with them. The undone fix of broken relays showed it, by passing too. An event that matches no connection is no longer counted.
- **Replay failed in 9 of 60 seeds,** and then in 10 of 150. The children of a context are a map keyed by address, and the monitor thread could request a preemption just before the
  generator was seeded. With both removed, 120 of 120 repeated. Those runs had the same CPUs. A seed that failed on 11 and passed on 3
  showed that the standby sizes a pool by their number, which the overlay now fixes.
- **Without the overlay, a seed can hang** until the worker's timeout, as one seemed to among the first 46. A goroutine that waits for a mutex stops virtual time.
- **Uniform events are too thin.** A bug of a deadline needs four or five faults on one neighbor. Themes, one preferred neighbor and churn that returns to recent changes
  took the undone fixes from [6 to 16](simulator-mutations.md).

## What it found

| Fault | State |
| --- | --- |
| [A recovery kept withdrawn backups](bugs/withdrawn-backup-in-recovery.md) | Fixed |
| A neighbor was shown as protected while the standby was paused | Fixed |
| A takeover, an export commit and another takeover lost a withdrawal for a continued session | Fixed in `8eb9b1e` |
| [A neighbor that closed during a slow takeover got a late deadline](bugs/deadline-after-slow-takeover.md) | Fixed |
| A prefix that awaits the input of a late card keeps a withdrawn backup | [Fixed](late-card-watermark.md) |
| A successor that was not ready, and lacks the earlier export rules, sends needless withdrawals on a continued connection | [Fixed](what-a-neighbor-holds.md) |

The model permits two more results, which do little harm. [Two others](how-a-connection-ended.md) are fixed.
A route that arrives during the commit of a lower `maximum_prefixes` can be advertised for the milliseconds until the reset. A backup that is withdrawn in the last second
before both processors die stays until the next deadline.

## Fresh seeds

The aim was 100,000 seeds, which needs about seven CPU-hours. With the finished checks, 4,000 fresh ones ran at `4793188`, from 100,001. Two failed, and neither is fixed or excluded.

| Seed | Violation |
| --- | --- |
| 101830 | A neighbor without graceful restart closed 26 ms before a crash of a `ready` router. Another neighbor's later withdrawal was then not passed on for at least 2.9 s. By reading the trace, the successor awaited the first neighbor without its paths, and held all withdrawals. |
| 102382 | A neighbor that returned after the deadline of a third recovery without tables was sent a withdrawal of a prefix that its filter rejects. It was not traced. |

## Maps with pointers as keys

Seed 1 of the race build took one of two courses, the rarer in 9 of 40 runs. I suspected a directory name in the trace, then a collection, and then a new cache in the cost model.
But Go hashes a pointer key by its address, which varies between runs, and a map of over 8 entries iterates in the order of its hashes. The overlay now gives all
pointers one hash, as it did for interfaces, and 24 of 24 runs were equal. I did not find out which map it was.
