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
