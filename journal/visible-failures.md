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

Only 2 of the new build's 12 small runs reached the final comparison of the tables. **No run at full size has finished**, and these are untraced:

- Two ended while waiting for a standby, one apparently for over a minute, because it did not know yet what a neighbor had been sent.
- The third ended while a neighbor lacked a marker, so starvation by commits is not ruled out.
- Flows had gaps of 55 to 207 ms.
