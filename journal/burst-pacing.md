# Pacing a burst when the CPU is short

**Problem.** A burst's best-path changes, about 10,000 a second, reach every router of a fleet. With 25 routers on 8
cores an edge router may use 0.12 cores for them, and used about 0.3. Most of that did not depend on the number of
changes. A publication wakes 58 sessions, each of which writes to a card that writes to a neighbor. A selection pass
sends a batch to 8 cards, which each acknowledge it.

Sets of dirty prefixes coalesce work only when a stage of the same processor falls behind. A machine that is saturated by
many small turns delays each of them by a few milliseconds, which coalesces nothing.

| Option | Verdict |
| --- | --- |
| Longer fixed intervals | Rejected. The FIB latency target is a p99 of 20 ms, and an idle router should not delay each hop by 500 ms. |
| Back off during any sustained burst, like an SPF timer | Rejected for the same reason |
| Read the kernel's pressure statistics | Rejected. They describe the machine, not this process at its priority and affinity. |
| Back off when the publisher's own timer is late | Chosen. It needs no system call and no idle wakeup. |
| Write all small exports from one goroutine | Not built. It needs a non-blocking write in the session, and longer intervals remove most of the same wakeups. |

A timer that is more than 3 ms late multiplies the export interval by 1.5, between 100 and 500 ms, and the interval
halves in 8 s. The pass interval, from 4 to 100 ms, follows only in the upper half of that range, so that two late timers
do not delay the FIB. A missed grace deadline resets both, because its withdrawals are due in 2 s.

Two smaller causes went in with it. IPv4 and IPv6 woke the sessions separately, which doubled the writes. A session also
read the first 2 KiB of each burst alone, which started a pass for a few changes. The three were not timed separately.
[docs/scale.md](../docs/scale.md) has the fleet's figures.

**What it broke.** The lab took 200 ms without an UPDATE for convergence, and a paced router can be silent for 600 ms.
The end of a cold start was then judged as UPDATEs without a change, in one scenario run and in 2 of 33 benchmark runs.
The router now reports pending changes, and the lab waits for them.

## The pass interval

With a loaded standby, `nsfr bench churn` used 0.86 cores with a p99 of 14.8 ms. A pass interval of 8 ms instead of 4 ms
used 0.54 cores, but its p99 of 26.6 ms misses the target. Each is one run.
