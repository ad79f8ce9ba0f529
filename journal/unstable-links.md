# Unstable links, and what a BFD failure does to a session

## Problem

Each BFD failure reset a session, and each reconnection started a table transfer. While a host stalled one machine of a
fleet, 535 links had 3,719 BFD timeouts, and the transfers kept the fleet from recovering. A session could also come up
on a port that was still down, and a failure that a neighbor's restart made tolerable was never looked at again.

## Two designs

Both keep the BFD timers, and both take the port down at once.

1. **Hold down.** A link that fails within 2 minutes of its return waits until BFD has been Up for 8 s, then 16, 32 and 60.
   The card owns this state, so it survives a switchover and forwarding agrees with it.
2. **Also let an iBGP session outlast the failure**, for 2 s of BFD Down. Its routes are unusable
   meanwhile, so their withdrawals still spread, but nothing is transferred over the link afterwards.

Eight routers with 1M prefixes on 8 cores of a shared 32-vCPU EPYC guest. All 8 links of one reflector and one edge router
were cut for 300 ms. Three alternating runs each. The end includes the lab's wait for protected standbys and its table dump.

| Design | Session ends reset | Seconds from the end of the cut to the end of the run | Traffic rerouted (first run) |
| --- | --- | --- | --- |
| Hold down | 16 | 16.2, 16.9, 15.3 | 143 ms |
| Hold down and outlast (**chosen**) | 0 | 8.6, 8.1, 8.3 | 141 ms |

With 90 s of stalls of 100 to 350 ms each second (50,000 prefixes, one run each), holding down alone reset each session at most
twice, and the fleet was quiet 9.4 s after the last stall.

I first let the session outlast the hold too. That saved nothing in the stalls, since BFD, which sends once a second while Down,
stayed Down for 2 s sooner or later and every session was reset once. It also showed a session as Established on a port that was down for 8 s,
which misled the lab's wait for convergence in the random faults. A hold now ends the session.

eBGP sessions are still reset, because another AS's router resets its end anyway. So is a session whose neighbor clears the
C bit: that port forwards for as long as the session is up, so outlasting would keep traffic on a failed link.

## Why the first hold is 8 s

Doubling from 1 s is the usual choice. But a stall of 100 to 350 ms does not always fail BFD. If one in five passes, a hold of
2 s ends during the stalls almost surely, one of 4 s on about one link in ten, and one of 8 s on one in 5,000 (calculated). Failures
during a hold only restart it. If they doubled it too, every link would return a minute after the stalls.

## Blocking a session without BFD

RFC 5882 section 4.1 blocks a session if both sides want BFD and it is down. Having been Up is the only sign of that.

- **Refusing connections** would start the neighbor's backoff, which is 5 s in GoBGP. A connection waits without an OPEN instead.
- **Blocking for ever** deadlocks with a router that runs BFD only while BGP is established. Hence the trial connection.
- **Believing that BFD was removed** when BGP works and BFD is silent would install routes over a path that drops UDP. The two
  cases look the same, so the port stays down and `show` names `bfd.disabled`.

## The end of a restart without the C bit

Withdrawing at End-of-RIB if BFD is down resets a healthy restarter, whose BFD sends once a second and may come Up after a small
table. Reading BFD sooner does not close that race. So BFD gets 2 s from the reconnection for its first packet, and 2 s from a
signaled Down for its handshake. A link that went silent later in the restart is withdrawn when the restart ends.

## On a backbone

Two scenarios with 16 routers in four sites and 50,000 prefixes ran once each at `89a36648`. Both passed with no change to the router.

| Fault of one site | iBGP resets | Probes lost on other paths | Traffic rerouted | Links in use again after the last fault |
| --- | --- | --- | --- | --- |
| Its five links to the others fail for 300 ms | 0 | 0 of 478,740 | 144 ms | 4.1 s |
| For 90 s, half of its CPU time, and stalls of 100 to 350 ms on those links every second | 0 | 0 of 484,489 | 142 ms | 8.3 s |

The network was quiet 2.5 and 1.4 s later. The lab's iBGP sessions run outside the tunnels, so the stalls reach them only through IS-IS, which makes their peers unreachable.
I chose signals over a CPU cgroup to withhold time, because they need no privilege and stop real-time threads too.
