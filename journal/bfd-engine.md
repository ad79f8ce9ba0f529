# BFD: one timer for all sessions, and sockets that wake nobody

## Problem

A fleet has 24,000 sessions at 50 ms. A wakeup for each packet sent or received would be 1.1 million wakeups a
second, and a card with eight sessions would wake 366 times a second (both calculated, not built).

## Design

- Sessions with equal timers share their jitter, so one wakeup sends all their packets in one `sendmmsg`.
- The sockets are not in Go's poller. The same wakeup reads them, so a card wakes about 23 times a second for BFD.
- A deadline counts from the kernel's receive timestamp. With the time of the read, detection would be up to 50 ms late.
- A cycle reads the clock, then the sockets, then checks the deadlines against that earlier clock value. A card
  that is descheduled at any point in between cannot miss a packet that arrived in time.

## Results

In the `f3-link-cut-*` and `long/f3-full-table-two-cores` scenarios, traffic arrived again 122 to 154 ms after a
two-way cut, with 20,000 or 1M prefixes, during a recovery or with both processors dead. The table's size does not
matter, because each packet carries its backup port and a failure only sets a flag.

The cost is that a Down signaled by the neighbor waits for the next cycle. A one-way cut, which only the far side
detects, took 185 ms. A first handshake would take one cycle for each step, so after a change of state the engine
reads after 4, 8, 16 and 32 ms.

## Cheaper cycles in a dense fleet

Nothing here was adopted. [fleet-density.md](fleet-density.md) describes the fleet of 25 routers.

| Option | Result |
| --- | --- |
| `IP_PMTUDISC_PROBE`, so that the kernel draws no fragment identifier (commit 8e4a217) | That function was 2 to 4% of the profiles. Without it, fast paths took 81 to 86% of a core against 74 to 88%, in three runs each. |
| Transmit times rounded to a grid that all processes share, so that their timers fire together | Fast paths took 138 to 150% without a grid (three runs), 133% with 5 ms (one) and 134 to 141% with 12 ms (two), on a busy guest. It would leave the jitter at most three values. |
| One endpoint for all emulated neighbors of a card, so that segmentation offload carries their packets as one | Not built. It is the only way found to cut the kernel's cost for each packet. But sessions would need configured discriminators, and the card would do less work than with real neighbors. |

## Sockets for each session

Sessions on one local address shared their sockets. 300,000 datagrams a second filled the receive buffer between two cycles, and
packets that awaited ARP for 100 absent peers filled the send buffer. Either failed a healthy session.

| Option | Result |
| --- | --- |
| Shorter cycles during a flood | Not built. It needs a large `rmem_max`, and spends real-time CPU on the flood. |
| One socket with a filter on the configured sources | Not built. A configured neighbor can still flood, and the send buffer stays shared. |
| A connected socket for each session, with a filter on version, TTL and discriminator (**chosen**) | The kernel sorts the packets, and a connected socket needs no route lookup. |

CPU time of one session in one cycle, in µs, from `BenchmarkIdleCycle` with 8 sessions. The variants ran concurrently, three times.

| Variant | Own address, UDP 3784 | One shared lab endpoint |
| --- | --- | --- |
| Shared sockets | 15.0 to 16.2 | 11.5 to 15.0 |
| Own sockets | 13.1 to 14.8 | 12.6 to 15.0 |
| The same without the filter | 11.9 to 13.7 | 12.0 to 13.2 |
| The same without the TTL control message | 12.8 to 14.6 | 12.8 to 14.5 |
| The same without the second, empty read | 12.6 to 14.8 | 12.2 to 14.8 |

An earlier alternating series gave 14.5 to 16.6 against 14.6 to 15.8, and 10.2 to 12.7 against 14.3 to 15.3. So standard ports cost
up to a tenth less, and **the lab's shared endpoints cost 4 to 25% more**. The aim of making an idle session much cheaper was missed. Two
thirds of a cycle is the send, half of which is loopback delivery, and no function stands out. Jitter of at most 10% would save 8% of
the packets, but RFC 5880 expects 12.5% on average.

Eight idle routers with 60 sessions each and two probe flows, both builds at once, twice: the cards' fast paths took 21.9 and 24.6% of a
core against 22.7 and 25.7% at `01f17d4`, and the probe process 13.7 and 16.1% against 11.4 and 13.6%. A card wakes 22 times a second for BFD.

## Not done

A `timerfd` in place of the Go timer would spare the runtime's monitor thread its wakeups. But that thread sleeps
until the next Go timer, and it is what preempts a busy forwarding goroutine. The BFD timer thus bounds how long a
saturated card can keep BFD waiting, and it stayed until cards moved BFD to the [fast path](fast-path.md), which has a `timerfd`.
