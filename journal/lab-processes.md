# How the lab owns its processes

**Problem.** A lab starts thousands of processes without root. None may survive it, even after SIGKILL. Its BGP
speakers must run at low priority, and the routers must not inherit that.

## Cleanup

| Option | Result |
| --- | --- |
| `PR_SET_PDEATHSIG` on each child | Rejected without a trial: cards must outlive a killed supervisor. |
| Kill by pid files on exit | Does nothing after SIGKILL of the lab. |
| A PID namespace or cgroup | Needs user namespaces or delegation, which many hosts disable. |
| **A subreaper child on a socket pair** | Chosen. The socket closes however the lab ends. The launcher signals only its own unreaped children, so a reused ID is never hit. |

## Priority

An unprivileged process cannot undo `nice`, and `demo` and `lab run` start several labs in one process. Starting
children first therefore works only once. Nice values belong to threads, so the lab keeps one locked thread at its
initial priority and forks from there. The speakers stay in the lab process, where benchmarks call them directly.

Routers stay in the lab's session, because autogroups rank nice values only within one. The probe process has a
session of its own. Before that, three of 16 saturated machines went into a cascade of BFD failures (692 to 25,264
in three minutes) that hit many routers' emulated neighbors at once. The next complete run had 170 on all machines
together. That run also had short time slices and fewer status polls, so the session's own share is not known.

On one saturated fleet machine, a restarted router lacked 58 End-of-RIB markers after 120 s, and the lab printed nothing
for 130 s. I guessed that the routers had starved their own neighbors, and raised the lab to nice 5. With 12 routers
confined to 3 cores, one run each, that made the lab no faster: recovery took 36 s against 31 s, and the cards converged
7.6 s after End-of-RIB against 1.5 s. It was reverted, and the silence was not reproduced.

A goroutine dump of a later run showed the cause: 480 runnable speakers. Each step of a status request waited behind all
of them in Go's run queues, so even an idle standby seemed not to answer. A failed or interrupted run now kills its
routers before it saves its record, and semaphores admit the speakers to bulk work.

That has a price. With 12 routers confined to 2 cores, a router with 58 full feeds was killed during a burst:

| Slots, for 8 scheduler contexts | Routes still stale at a reflector after 60 s | Other routers' statuses recorded as unreachable |
| --- | --- | --- |
| Unlimited, three runs | Under 100,000 in the two that were read at that time | 10, 2 and 1 |
| 6 in one queue | Between 690,000 and 795,000 | 0 |
| 4 for decoding and 3 for encoding | 650,000 | 0 |
| 8 and 8 (chosen) | 435,000 | 0 |

Fewer slots mean fewer busy threads, and so a smaller share of a saturated machine. Without slots, the churn probably
also falls behind, which relieves the routers.

## Cuts

Packet filters need root, and failpoints would test code that does not ship. The launcher proxies the paths that a
scenario cuts, and no others. That has a price: 120 faults on 12 routers and 8 cores had a worst probe gap of 42 ms
without proxies and 54 ms with them, one run each, before cards and proxies had short time slices.

## Several machines

A schedule by wall clock cannot wait for convergence, and a coordinator that sends commands is a remote-execution
service. Instead every machine draws the same steps from the seed, and machine 0 only combines "ready" flags. The
clock samples on that connection bounded the merge error at 4 to 12 ms for 40 machines, and 82 ms over an 80 ms
round trip.

## A mistake

The fixed loopback ports were first between 21000 and 29000, "below the ephemeral range". One host's range started
at 16384, and an outgoing BGP connection took a card's API port. They are now below 16384.
