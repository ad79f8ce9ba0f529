# Counting the failures that a neighbor notices

## Problem

The main job kills a processor of a router that is `ready`, in a network where only routes change. A carrier's processor fails at any time. Nothing measured that.

## The benchmark

| Option | Result |
| --- | --- |
| Teach the lab and its checker Ethernet | Not built. The lab's routers share one namespace, and the checker would need a model of each disturbance. |
| Emulate the IS-IS neighbors and reflectors too | Not built. It needs a second IS-IS speaker, and real routers report their resets anyway. |
| Four real routers in namespaces, with the lab's speakers and probes on veth pairs | Chosen (`11cb8d2`). |

It has no model of the tables. Half of the prefixes never change, so any withdrawal of one is wrong, and each flow must keep the exit of its first probe.
The final tables are compared with those after a restart of all four routers. A wrong route that churn corrects before then goes unseen.
Every effect counts against the last fault before it, even if a link or the host caused it. A test stops two cards, and requires each kind of effect but a wrong table.

Two wrong guesses about when the standby is "loaded": `standby_synchronized` only says that graceful restart would work, and a processor that was
stopped and continued reports its old epoch as ready for some milliseconds. Both made the benchmark fail a router without a standby.

## What it found

A model ran all of these with 8 neighbors and 12,000 prefixes, on a machine with a load of 40 to 190 on 32 CPUs.

| Faults | Visible | Causes |
| --- | --- | --- |
| 60 | 2 | A handshake; the first wrong guess |
| 200 | 2 | The second wrong guess; the new session of a neighbor that had been restarting during the previous takeover |
| 60 | 0 | |
| 400 | 6 | Four handshakes; an IS-IS handshake; probes that were 60 ms late, untraced |

After the fixes below and `b75e964`, six runs of 167 faults at `4cb51b7` on an otherwise idle guest had **1 visible failure in 1,002**: a handshake that was repeated
after 42 ms, untraced. Most stops and cuts took 0.9 s, because the short silence timeout needs a router that is `ready` and has had no recent needless takeover.

**At 60 neighbors with 1M prefixes, none of six runs of 17 faults finished.** Five had reached fault 6 to 12 after 330 s. In the other, on a host that withheld CPU time,
a neighbor still lacked a changed route 150 s after a kill. Four shorter runs showed 4 to 10 busy cores, and recoveries of 2 to 31 s after the first, so the
router is overloaded and not blocked. The 150 s were [route changes behind a re-export](reexport.md). With 250,000 prefixes, 20 faults were invisible and took up to 2.6 s.
Without disturbances, 18 kills at full size took 22 to 104 ms. One of those six runs lost a flow for 137 ms before its first kill, untraced.

## Handshakes

A takeover reset every connection whose handshake the router had not confirmed. That lasts as long as the neighbor takes to answer, and for a whole second after a silent failure.

| Option | Result |
| --- | --- |
| Log each connection for the standby before the OPEN | Not built. It adds a wait and a record to each attempt, and still leaves the time before the record. |
| Let the card do the handshake | Not built. It would need the session's whole state machine. |
| The card keeps the first bytes, and offers the socket to the successor as a new connection | Chosen (`ab74ace`). No processor stores anything. |

The invariant is that a connection depends on no processor until the router has sent more than its OPEN. The card drops the successor's OPEN if the one
already sent can stand for it, and otherwise resets the connection as before.

The first version left the four resets in 400 faults. By reading, the card still closed a socket whose epoch ended between the dial and the relay, and the successor
dialed beside the handshake that it was being given. A dial that was in flight at the end of an epoch was still abandoned, although the neighbor could have accepted it.
It now outlives the epoch, and the successor's request waits for it (`4324c55e`).

That was probably not the repeated handshake of the 1,002 faults, though. A trace of each reset by a card found five more in 350 faults, with one cause: a processor sets the F bits once it
has had a session with the neighbor, and its successor did not if that session was down. The card then took the two OPENs for a contradiction. The successor now keeps the bits
(`TestCrashAfterRouterOpen`).

The IS-IS adjacency had the same gap: a card dropped one that was Initializing when it lost its processor, although the neighbor could be Up. It now completes it.

## The slow stops

I suspected that `ready` was too strict a condition for the short silence timeout. It is not: it held at 36 of 38 faults. The benchmark continued a stopped
processor as soon as the recovery had ended, about 0.1 s later. No router can tell that from a stall, so three such faults raised the timeout to 1 s for ten minutes.
The router is unchanged. The first half of a run now keeps the processor away for 1.1 s, and the second half still has the early returns (`45e63d82`).

## Still visible

A session whose paths the standby lacks is reset. After a new standby has copied the stable sessions, that still holds for a neighbor that restarts during
its copy, for about 0.2 s on a small table. One of those 350 faults hit that. A successor could continue such a connection and send a ROUTE-REFRESH. That was not built.

These runs had 8 neighbors and 12,000 prefixes. The last two rows are four runs at a time, on 3 CPUs each.

| Build | Load of the machine | Faults | Visible | Causes |
| --- | --- | --- | --- | --- |
| Before `f0eae88c`, four runs | 300 on 32 CPUs | 475 | 22 | 13 times late flows; 7 handshakes; that unprotected session; an adjacency whose BFD failed just after its link had returned |
| `53d7983f` | 40 | 240 | 1 | An unprotected session |
| `53d7983f`; three runs were cut short | 40 | 191 | 5 | Four late flows, in all four runs within the same 5 s; one effect on an unstable neighbor |

On a quiet machine, `e171376` and `80ce4c36` then ran alternately with fresh seeds, each run cut off after 190 s. The two also differ in the benchmark's longer stops.

| | `e171376` | `80ce4c36` |
| --- | --- | --- |
| Small table, visible among 1,008 faults | 15 | **3**: two resets, and a loss of 70 ms |
| 60 x 1M, faults that recovered in each run | 6, 2 and 4 | 2, 4 and 7 |
| Visible among those | 9 | **6** |
| Worst recovery of each run | 93, 52 and 4.7 s | 20, 25 and 28 s |

Only 2 of the new build's 12 small runs reached the final comparison of the tables, and no run at full size finished. Two of those waited
for a standby, one for over a minute. The third ended while a neighbor lacked a marker.

## At full size

A model traced those runs with a build that logged, each second, where every missing marker was and why each session was unprotected.

**No route was lost.** Each missing marker was in one of three places, and then arrived:

| Where | Longest | Now |
| --- | --- | --- |
| In the neighbor's receive queue | 17 s | The emulated neighbors have a receive buffer of 256 KiB instead of 6 MB (`82f917a1`). The backlog is then in the router, where a takeover must deal with it. |
| Postponed by the promotion. Only the standby had selected the new route, and a later commit made it look like that commit's work. | 33 s, one round of the reselector | The promotion selects a prefix whose source differs from the mirror, for up to 16,384 new and as many moved ones (`0bc99d52`, `b0ec80a7`). |
| Behind 600,000 urgent changes. The standby had been further in a commit than its predecessor, and the promotion took all of that for route changes. | 35 s | More than 16,384 differences of attributes alone go to the reselector (`7c252666`). |

The invariant for the standby is that **its load and a session's protection wait for no pass and no re-export**, and that a log which it follows
is not dropped while it makes progress.

| Cause | Seen | Fix |
| --- | --- | --- |
| The copy of the FIB waited for the running pass and the next. | 19 to 22 s | It waits only for the end of loading or of a promotion (`0bc99d52`). |
| The neighbor's pending prefixes had the sequence of the oldest change that a commit had overtaken. That set never became empty, so the sequence never reached the journal. | Until the run ended | Those prefixes are part of the list. |
| The list named each postponed prefix, because only routes with known attributes counted as the table. | 1 s for 10 neighbors | Every FIB entry counts. |
| A transfer waited for 15 s only during a copy, and otherwise for 3 s. A batch took up to 4 s. | An overflow every few seconds | The standby reports progress within a batch (`a71895ce`). |
| The failure of a copy that a reset had ended dropped the log of the next connection. | One reset in 4 faults | It is ignored. |
| A commit wrote FIB batches faster than the standby mirrored them. | 0.1 s in 16 faults | The reselector waits at half of a card's journal (`4f9c5b1e`). A journal of 48 MiB would cover link failures too, but could add 288 MiB to a router's peak memory. |
| A handshake during its log's copy did not wait for the card to retain input, and a log that overflowed before the first batch waited for End-of-RIB. | By reading, after one refused continuation | `ce7aba8a` |
| A copy that waited for a record then also waited ten round trips of the previous batch. | One reset in 200 faults on the small table | It waits 5 ms (`e68c7641`). |

Passes had lasted for over 40 s. A commit made every prefix pass every path, so each transfer or flush of an unstable neighbor dirtied 600,000 prefixes,
and each of those needed the import policy of 60 neighbors. A commit that changes only exports now keeps the filters. One that changes only
the communities of an import policy keeps the classes too, and touches only that neighbor's best paths. **Both of the benchmark's commits are of these kinds**, so it no longer
measures a storm of commits that change preferences. Those still evaluate every path. With only the fixes for the copy of the FIB, the sequence, the transfer and the ended copy, 7 faults took 0.1 to 53 s, and 30 s on average with the wait
for a standby. The cheaper commits and the smaller receive buffer together made that 9 s. They were not measured apart.

Both gaps that I could trace followed the loss of a backbone link, and no processor failure. In one, a reflector's card reported its link 65 ms after the edge router's. It read
the kernel's whole state first, on the thread that programs the FIB, and now reports from the event (`1ab0c211`). In the other, 90 ms, no card had an event for the first 70 ms.
I suppose that the kernel waited for an RCU grace period on the loaded machine.

### Results

Every run at 60 x 1M had 6 CPUs for the router and 4 for the rest, on a machine whose other CPUs were busy. The builds had the added logging.

| Build | Faults | Visible | Recovery: median, worst | End |
| --- | --- | --- | --- | --- |
| `00381d8b` | 4 | 1: a reset | 12 s, 41 s | Stopped |
| `00381d8b`, at first beside the run above | 4 | Not reported | 1.6 s, 21 s | Stopped while no session was protected |
| Those four fixes alone | 7 | Not reported | 17 s, 53 s | Stopped |
| `82f917a1` | 16 | 0 | 2.4 s, 19 s | The tables were equal. |
| `ce7aba8a` | 21 | 1: the late report of a link, 56 ms | 35 s at worst | Stopped for the next fix |
| `7c252666` | 47 | 1 | 1.9 s, 27 s | The machine's disk hung for a minute at the last fault. The election took 11 s, a reflector lost its processor, and flows stopped. |
| `b0ec80a7`, with its directory in memory | **100** | **2**: gaps of 50 to 62 ms | 2.1 s, 23 s | The tables were equal. No connection was reset. |
| `9aea479a`, likewise | **100** | **1**: a reset | 2.1 s, 48 s | The tables were equal. The longest gap was 25 ms. |

Those gaps fell within the same 6 s, at no fault and no loss of a link. One of them hit only the flows that enter at one card. They are untraced, and a stalled CPU would explain them.
The reset hit a neighbor that had restarted three times in 5 s, each time before its copy was done. The worst recoveries of the last three runs
all followed a kill, and are untraced.

With the small table, three rounds of eight runs of 42 faults alternated on a quiet machine, with the same fresh seeds. One run of each build was cut off before the final comparison.

| Build | Visible among 1,008 | Rounds | Effects |
| --- | --- | --- | --- |
| `00381d8b` | 6 | 2, 4 and 0 | Three resets of a connection, two of an adjacency, and a gap of 56 ms. The host withheld CPU time in the second round. |
| `2f294fdd` | **1** | 0, 1 and 0 | The reset of an unstable neighbor, untraced. It fits the first case below. |

On the busy machine, `4f9c5b1e` had 2 in 200 (that delayed copy, and a gap of 58 ms), and `e68c7641` 1 in 200 (the gap of 90 ms).

### Still open

- A processor that returns from a stop or a cut keeps the sessions that were steady, and the benchmark's next fault may precede the copy of the others.
  A neighbor that restarts during each attempt at its copy is unprotected in the same way.
  Reporting all sessions as unprotected until then would hide that, and protect nothing. Only continuing a connection without its paths closes it.
  I did not build that: without enhanced route refresh nothing marks the end of the resent table, so a slow neighbor would lose routes.
- A pass is not paced for the standby, so a mass change of best paths can still overflow the cards' journals.
- On 4 CPUs the emulated neighbors lack CPU time, and a fault came up to 3 s after the standby was loaded instead of 0.5 s. That makes the first of these windows harder to hit.

## A lost wake-up

After the changes above, `router/TestCrashWithPausedReader` failed in CI. With a paused reader and a quiet network, 12 of 19 new standbys left that session unprotected for 5 s,
against none of 30 at `00381d8b`. I first guessed that the export's sequence had stopped short of the journal. A build that printed the state showed that the pending prefixes were simply not sent:
the signal that asks for them ended only the pause after a batch, and not the wait of an idle feed. Before, the feed had happened to be polling at that time. With both waits ended, none of 30 was late.
A reviewer, a model, found the same omission after a record that the standby acknowledges before it has been applied (`ea44b0af`).
