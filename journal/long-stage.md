# The first run of the long stage for release 0.6.0

**Problem.** The `long` stage of CI had not run since release 0.5.0. A model ran most of it on 8 CPUs, from `00381d8` on. The guest's other
CPUs were busy, with load averages of 110 to 430, and one core did about half of its usual work. Unlike CI, the run packed up to
a full group's load on each 4 CPUs, and usually two labs side by side.

## Black-box tests

491 of 493 passed at once: 48 long tests and 445 controls.

| Failure | Cause |
| --- | --- |
| `router/TestStatusConsistency` | The test was wrong. It expected an unchanged `since` from a neighbor that it had removed and added while its port was disabled. It now requires a new `since` of every replaced neighbor. |
| `router/TestClearedReplaysControl` | The packing. Its input races a timer, so CI gives it its own CPUs. It passed that way. |

## The delay of further paths made UPDATEs late

`mass-link-failure` failed with thousands of UPDATEs for unchanged prefixes. They began 5.0 s after the first neighbor had sent End-of-RIB.
`starved-past-grace-period` showed the same with graceful restart.

**Cause.** Since `27a97bda`, a further path waited up to 5 s for its selection while import was saturated. That is all the time that the checker allows after a neighbor's table.
The waiting prefixes were also no backlog for [the import quota](mass-link-failure.md#third-attempt), which keeps the last pass small.

**Wrong guess.** I first put the failure down to the slow host, because release 0.5.0 had 842,745 late UPDATEs beside 9,514.

Each row ran side by side, with nonstop routing. The numbers are late UPDATEs, duplicates, and seconds from the start of the burst until recovery.

| Round | With the delay | The delay ends at each End-of-RIB | No delay (**chosen**) |
| --- | --- | --- | --- |
| 1 | 39,806; 0; 69 | 130,343; 15,038; 92 | 0; 3; 62 |
| 2 | 39,552; 3,851; 102 | | 4,640; 578; 92 |

A further round, with one CPU for each lab and its neighbors, gave no result: a status request timed out in both builds.
Without the delay, `starved-past-grace-period` had no late UPDATE instead of 13,484, in one run each. The second design was a trial of five lines, and was not committed.

`nsfr bench switchover --kills 1 --flows 0` on 8 cores, alternately:

| | With the delay | No delay |
| --- | --- | --- |
| Cold start, s | 7.9, 7.6, 7.0 | 8.9, 8.2, 7.5 |
| Peak memory, MiB | 1,837, 1,821, 1,874 | 1,746, 1,734, 1,737 |

**Decision.** The delay is removed. A cold start takes 0.4 to 1.0 s longer, and needs about 100 MiB less.

## Scenarios that still fail

The final tables were right in each of them.

| Scenario | Failure | What is known |
| --- | --- | --- |
| `mass-link-failure` | Late UPDATEs as above, and 56 with graceful restart | The [known fault](slow-core.md) of a slow core |
| `busy-host`, graceful restart | The recovery took 23 s of a grace period of 20 s. | A shortened copy then took 15.6 s and passed, beside release 0.5.0 with 23.9 s. |
| `starved-takeover`, graceful restart | The recovery took 30 s. 5 s after the deadline, cards lacked 9,153 entries, and 16,767 events and 8 lost probes followed. | It [failed before](bugs/checks-pass-a-broken-router.md). By their times, these are routes that were resent but unread at the deadline, and returned late. No single prefix was traced. |
| `starved-past-grace-period`, graceful restart | In its second run, six sessions were reset. | Cards swept their expired routes 85 s late, and the processor took two for lost. It was not traced further. |

## Other failures

| Scenario | Failure | Cause |
| --- | --- | --- |
| `f2-two-cores` | A peak of 2,168 MiB, and a second such failure beside a pass of release 0.5.0 | The standby followed the first transfers. `519d3751` had just fixed that, and the later runs passed. |
| `f2-two-cores-unpacked`, `backbone-site-stalls` | Convergence in 5.01 s, and a router that did not start | The guest's disk stalled repeatedly for 80 s. |
| `group-faults`, graceful restart | One probe gap of 51.1 ms | Probably the packing: both modes shared 8 CPUs. |
| `backbone-site-stalls` | 32 probe gaps of up to 80 ms, with no loss | All were inside the site whose processes the lab stops for 10 ms at a time. It sent SIGCONT at nice 15: 71 stops in 30 s lasted over 20 ms, and up to 46 ms. From a real-time thread, 4 in 90 s did, and none 21 ms. The scenario then passed, with a longest gap of 34 ms. |
