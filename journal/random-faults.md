# 1,000 random faults on 12 routers

The fleet of `examples/random-faults.yaml` has 132 processes. So that any path can be cut, all fabric connections and links pass through the lab's user-space proxies. The machines are VMs with 8 AMD EPYC cores.

## Every judged run

| Machines | Faults | Seed | Commit | Longest probe gap | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | 200 | 2, 3 | `162e321` | 57.9, 92.7 ms | P1 violated twice |
| 2 | 1,000 | 1 | `9054985` | 54.7 ms | P1 violated by 9 gaps |
| 2 | 1,000 | 1 | `ee88b49` | 37.9 ms | Passed |
| 2 | 1,000 | 2 | `1d9892c` | 38.2 ms | No violation, but 2,176 FIB entries were not judged |
| 1 | 96 | 1 | `1d9892c` | 54.2, 31.9, 36.4, 61.4, 38.5, 38.8 ms | P1 violated in 2 of 6 |
| 1, no cuts and so no proxies | 96 | 1 | `1d9892c` | 45.8, 27.3, 26.1, 24.5, 29.7, 47.1 ms | Passed in 6 of 6 |
| 2 | 1,000 | 2 | `1678027` | 40.6 ms | Passed |
| 1 | 1,000 | | Three runs with the [fast path](fast-path.md) | 29.6, 34.0, 32.3 ms | Passed in 3 of 3 |
| 1 | 1,000 | | `dbe2fd2` | 41.3 ms | Passed |
| 12 cores of a larger one | 1,000 | | `bae0370`, with nonstop routing | 29.8 ms | Passed |

The first two rows also had the lab fixes below, which were committed afterwards. No run lost a judged probe, withdrew an unchanged route, left a wrong FIB entry, lost a commit or had a false BFD failure.

## The gaps before the fast path

Every violation is a delay. Nothing in the forwarding path, the proxies or the prober changed between the failing 1,000-fault run and the passing one, so the pass does not show a repair.

The likely cause is the wait for a CPU. One machine is 60 to 90% busy with a load average of 47 to 70. Two are still 60 to 80% busy, with up to 71 runnable threads, and the host steals up to 16% of a second. A probe across three routers wakes about a dozen processes in turn. The alternating runs with and without proxies have medians of 39 and 29 ms. The proxies thus seem to add to the delay, but the two schedules differ, and 47 ms occurs without them. Which hop waits was not traced.

## What the runs found

- A cut of the active processor that healed right at the heartbeat timeout made one card time out alone. The processor took that card for lost and dropped its sessions, although it had never stopped forwarding. Cards now report which cards they reach, and a card that others reach is lost only after 3 s.
- The first 40-fault run passed while comparing 144 FIB entries. A pause that was too short for a takeover had left the checker uncertain about nearly everything. The scenarios now require `excused_entry_count` to be 0, which exposed two more such gaps: a session loss that the checker dated 250 ms too early, and a fault 4 ms after a dump, inside the 8 ms clock uncertainty of two machines.
- The lab's fixed ports lay in the machines' ephemeral range, a `clear` fault aborted the run when another fault had the session restarting, and random link cuts were refused on several machines.
