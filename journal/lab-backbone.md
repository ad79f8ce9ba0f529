# Judging a backbone

**Problem.** The checker assumed that a session is a link, that a route has one port and that a probe has one path.
With IS-IS and iBGP between loopbacks none of that holds, and the verdicts of existing scenarios had to stay as they were.

## Links and sessions

| Option | Assessment |
| --- | --- |
| A second graph with a timeline of its own | Every rule about restarts, expiry and End-of-RIB would exist twice. |
| One list of links with three kinds: port and session, only a port, only a session | Chosen. The rules for sessions see only those that have one, and the shortest paths only the IS-IS ports. |

An IS-IS link counts as pending until both routers advertise it in their own LSP, with no overload bit of a start. That reuses the rule by
which a session's uncertainty ends, and covers hold-downs without modeling their timers.

## Two windows

A BGP change has 5 s to take effect, and an IGP change 1 s. With one window of 5 s, a loop of 4 s after a link cut would be excused.
So a probe's routes come from the long window, and their resolutions from the short one.

The checker solves each prefix only with all uncertain links up and with all of them down. With costs, both can agree on an exit that a
state between them does not choose. A selection that reached the cost step therefore counts as agreed only if its cost is equal in both.

## What a takeover must not change

| Evidence | Assessment |
| --- | --- |
| Compare the resolutions of successive dumps | Misses a change that is undone in between. |
| Poll the processor's routes | Grows with the square of the network, and says nothing about the cards. |
| A counter on each card | Chosen. With `forget-lsps`, every probe arrived and every dump matched, and only the counters showed the fault. |

## Cost

400 routers on 20 machines with a carrier's policy and 100,000 prefixes, modeled without running them. Single runs on four shared CPUs:

| | Carrier topology | Backbone |
| --- | --- | --- |
| Expand the file | 1.4 s | 1.4 s |
| Solve one prefix | 2.0 ms | 3.0 ms |
| Timeline and views of 1,000 s with 30 link cuts | 1.4 s | 3.4 s |

The lab polls only a router's own LSPs. The whole database would again grow with the square of the network.

## Wrong guesses

The model that wrote the checker found each of these in its first runs. None was a fault of the router.

- A session was named by its neighbor's description. The lab's own commits overwrite the first description, so the model lost that
  session and reported 25,350 violations. The name now follows from the address.
- A status has the time of its request. With two labs on four CPUs an answer came over 1 s later, and an LSP seemed to change before its
  link failed. A status now also has the time of its answer.
- Cards without a processor were expected to delete their routes to loopbacks when the grace period ends. They take the IS-IS ports down and
  keep the routes, which then forward nothing. The other routers' dumps show that the links are gone.
- Two scenarios exercised nothing. In one, no shortest path had to cross the killed router. In the other, the router that took over had a
  link to the one that lost power, which excused its new LSP.
