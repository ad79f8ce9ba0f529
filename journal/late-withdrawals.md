# Withdrawals at a deadline during a takeover

**Problem.** In the audit's `markers-missing`, the router switches over 1 s before two neighbors miss their deadline. Its
last withdrawal came 1.2 to 2.003 s after that deadline, against a limit of 2 s. The cards had stopped forwarding at 0.78 s.

**Wrong guess.** That difference suggested withdrawals queued behind the table transfer, in the export queues or the
socket buffers. A trace of selection, publication and export showed otherwise, in a run that ended at 1.61 s:

| After the deadline | Event |
| --- | --- |
| 0.00 s | Both sessions sweep IPv4. |
| 0.51 s | The first session starts its IPv6 sweep. |
| 0.97 s | The second does. |
| 1.25 s | The last large IPv6 withdrawal is encoded. |

A session's event loop waited until the cards held the sweep of one family, so that it could clear the deadline on them.
That is two selection passes, of up to 0.4 s each while 58 tables arrive. `ExpireStale` also waited for the selection lock.
Only then did the loop notice the other family. The lab's expiry scenarios never showed it, because their passes are short.

**Changes.** 60 x 1M, router on 8 cores unless stated, other jobs on 16 of the machine's 32. Each value is one run.

| Change, cumulative | Forwarding ends | Last withdrawal |
| --- | --- | --- |
| None | 1.17 s | 1.61 s |
| Sweeps never wait. A goroutine clears the deadline, and only the next event of the same family waits for it. | 0.29, 0.27 s | 0.73, 0.88 s |
| An expiry interrupts the running selection pass (`ExpediteSweeps`). | 0.30, 0.24 s | 0.87, 1.05 s |
| The faster import and export of the same day | 0.07, 0.17 s | 0.52, 0.89 s |
| The same on 3 cores, without the interruption | 0.49 s | 0.69 s |
| The same on 3 cores, with it | 0.35 s | 0.57 s |

The interruption gained nothing on 8 cores, and 0.12 s in one pair on 3, which is within the spread. It stays because
nothing else bounds the pass that an expiry waits for: a full selection takes seconds on few cores. One of its runs failed
P1 with a probe that was 52.5 ms late, long after the expiry.

In the 0.52 s run, the router had selected the expired entries after 0.05 s and encoded the last large withdrawal after
0.29 s. The rest is the table transfer that is already in the sockets, which a withdrawal cannot overtake.

## A deadline that passes before the successor has started

**Problem.** The audit's `expiry-in-takeover` ended at 2.02 s, and earlier at 4.67 s, with no known cause
([independent-audit.md](independent-audit.md)).

All runs below are 60 x 1M, with 8 cores for the audit and 8 for the router. Other jobs used the machine, at load averages of 13
to 226. Where it was sampled, the hypervisor took 12 to 51% of the time that the 16 cores demanded, and the main benchmark took
about three times its usual time. That exposed every stage, but no difference of a few tenths of a second means anything.

### Trace

Timestamps in the router and in a temporary copy of the audit. Each column is one run, in seconds after the deadline.

| Stage ends | Before | After |
| --- | --- | --- |
| Election | 0.16 | 0.09 |
| Read-back | 0.61 | 0.29 |
| The processor's replica is built, and sessions start | 0.97 | 0.38 |
| The expired entries are loaded | 1.36 | 0.41 |
| About 37,000 are selected, on the cards and published | 2.67 | 0.58 |
| The last large withdrawal is encoded | 3.19 | 0.76 |
| The last neighbor has read it | 3.48 | 0.82 |

The code of the first three rows is the same in both, so 0.6 s of the difference is noise. No single cause explains the rest:

| Cause | Evidence | Change |
| --- | --- | --- |
| All 1M entries loaded before any could be withdrawn. | 0.34 to 0.63 s | Entries with a near deadline load first, and are selected before the others load. |
| The end of that load released 59 importers at the moment that selection began. | 0.66 to 1.3 s from the load to the last publication | Import pauses until the publication, and then for 10 µs a prefix, at most 0.4 s. |
| An expired neighbor that reconnected was not exported to until its own sweep had passed a whole selection pass. | It was the last reader in both traces of `expiry-in-takeover`. After the first two changes it read until 8.9 s, and the others until 1.3 s. The audit's 2.02 s also came from one neighbor, but we have no trace of that run. | Only its import waits. |
| A repair waited for the running batch, and one of IPv6 for a batch of IPv4. | IPv6 was read last in three of three crashes 1 to 3 s before the deadline. | Repairs interrupt a batch after an expiry, and overtake a pending End-of-RIB. |
| A session that opened after the publication got the repairs within its table. | Read, not seen in a trace | It gets them first. Above 65,536 repairs, only the prefixes without a route and an eighth of the others go first. |
| The table transfer filled the sockets. | Encoded by 0.53 s and read by 1.38 s, which includes the wait for batches | Export stops from 2 s before the first deadline until 0.5 s after it. |
| A snapshot's relative deadlines were decoded after its routes had arrived. | Sweeps began 0.08 to 0.49 s late. With the change, 0.05 s in one run. | The metadata is decoded first. |

### Runs

The last withdrawal in seconds, with cumulative changes. Each value is one run. All columns but the first
are variants in the temporary copy. In the three with a crash before the deadline, both restarters stay offline.

| Build | `expiry-in-takeover` | Crash 1 s before | 2 s before | 3 s before | SIGSTOP 20 ms before |
| --- | --- | --- | --- | --- | --- |
| Before | **2.67**, **3.48** | Transfers timed out, **3.18** | **3.43** | | **5.60** |
| Load order, import paused until publication, late sessions, expiry log | **8.88** | **2.55** | **3.36** | 1.38 | |
| Export during the sweep, interrupted batches | 0.92 | 1.90 | **2.51** | **4.32** | |
| Export stops before the deadline | 0.92 | 1.46 | 1.74 | 1.54 | **2.24** |
| Import paused during export | 0.82 | 1.32 | **2.88** | | **3.62** |
| Metadata decoded first | 1.10 | | 0.52 | | **3.52**, **2.58** |

The 0.52 s and the 2.58 s had the lowest steal time, 12%. The gain of the longer import pause is not separable from the noise. It stays because
without it the median neighbor's withdrawals were encoded 0.23 and 0.30 s after the publication, and with it 0.09 s in the last run,
although 0.22 s in the one before.

With the fourth build, a successor that was stopped until 0.7 s after the deadline withdrew by 1.53 s, and a crash 60 ms after the
deadline by 0.95 s. Most runs, of the old build too, also had probes over 50 ms late. In four steps, one of them with the old
build, the unpacked feeds took about 30 s, so that full selection changed stable routes.

The unchanged audit then ran four scenarios with the last build, at a steal time of 37%.

| Scenario | Forwarding ended | Last withdrawal | Other violations |
| --- | --- | --- | --- |
| `restarters-expire` | 0.52 s | 0.98 s | None |
| `expiry-in-takeover` | 0.73 s | 1.10 s | Late probes |
| `crash-before-expiry` | 0.35, 0.90 s | 1.70, 1.37 s | Late probes. The audit sent no BFD packet for 175 ms, which dropped a session. |
| `markers-missing` | 0.43 s | 0.85 s | Late probes |

A full audit passed `quiet-switchover` and `kill-active`, and then ended in `pause-active`, whose transfers did not finish in 30 s.
We did not trace that. Run once more to compare the builds, its last End-of-RIB came after 17.0 s with the old one, which failed
P1, and after 12.2 s with the new one. The failure stands. After two [further fixes](independent-audit.md), a complete audit passed on a quieter host.

Of 18 lab scenarios, `overlap-second-crash` failed with a probe gap of 51.6 ms, at a steal time of 51%. It has no expiry.

`nsfr bench switchover --kills 2` alternated three times on 16 cores, at a steal time of 22 to 35%. Two runs of the old build failed
P1. These runs could not show a change of 10%.

| Build | Recovery | Mean CPU time |
| --- | --- | --- |
| Before | 4.75, 5.31, 3.75, 6.39, 4.94, 5.30 s | 22.6 s |
| After | 4.12, 6.51, 5.81, 4.68, 5.78, 5.71 s | 22.8 s |

### A successor that finds the routes gone

Cards sweep by themselves 0.5 s after they lose a processor, and a processor can crash between its sweep and the withdrawals. The
successor then read back nothing to withdraw. Cards now log those removals and send them with the snapshot. The log ages only while
a processor is connected, and omits prefixes that have returned. It is a JSON field, which earlier releases ignore.

`expiry-late-successor` fails without the log and passes with it. `expiry-helper-paused` passes with both builds. A first try of
both at a load average of 226 failed in three of four runs: both with the old build, and `expiry-late-successor` with the new one,
where cards swept up to 1.1 s late and the scenario did not see their sweep in time.

Waiting longer for a successor would keep stale routes forwarding, and only move the window.

### What remains

After SIGSTOP the lease takes 1 s, and the stages after it took 1.25, 2.57, 2.48 and 1.57 s, against 0.73 to 0.84 s after SIGKILL. A
stopped processor frees no memory, so its successor may be waiting for [cold pages](takeover-prefault.md). In one run without
`Prefault`, at a steal time of 36%, those stages took 1.02 s and the last withdrawal came after 2.16 s. Starting `Prefault` only after
a near expiry is the next thing to try.

The read-back and the processor's replica still precede the first session, and took 0.2 to 0.7 s together.
