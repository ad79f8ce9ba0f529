# Forwarding rate: the gap to a bare relay was wakeups, not lookups

Cards have since left Go's poller ([fast-path.md](fast-path.md)). The bare relay still reads as described here.

## Problem

A card must reach 80% of the packet rate of a bare batched UDP relay. The first `nsfr bench forwarding` gave 67%,
and 54% during 500,000 FIB changes a second.

## Steps

Each row adds one change. The values are thousands of packets a second, as the median of three alternating rounds
on one core with 1M prefixes. The machine's other cores were busy, and the relay alone varied from 150 to 190.

| Change | Relay | Card, uniform destinations | Card, 500,000 changes/s |
| --- | --- | --- | --- |
| First version | 170 | 114 (67%) | 92 (54%) |
| Batched lookups and programming ([fib-layout.md](fib-layout.md)) | 164 | 105 (64%) | 99 (61%) |
| Watch sockets for input only | 182 | 132 (73%) | 126 (70%) |
| Stop watching a socket that has a backlog | 181 | 188 (104%) | 149 (83%) |

The first guess was cache misses in the FIB, because its functions led the profile of user code. But the card took
2.9 µs more than the relay for each packet, and a lookup is 0.6 µs at most.

The profile with kernel stacks showed the rest under `sock_wfree`, in the lock of the socket's wait queue. A card has
two Go threads, and the idle one waits in `epoll_wait`. The relay on one core has only one. Go subscribes to input
and output, so each datagram sent or received tried to wake that thread.

`udpbatch` now gives Go's poller a private epoll instance instead of the socket. That instance subscribes to input
only, and drops the socket after a batch of 16 or more, until a read finds the socket empty.

## Later changes

UDP segmentation offload and bundles between cards were added to make probes cheaper
([card-scheduling.md](card-scheduling.md)). The relay uses the same `udpbatch` code, so offload raises the roofline
too, and FIB programming becomes a larger share of a core. [performance.md](../docs/performance.md) has the current figures.

## Keeping the comparison strict

The receivers poll their sockets. If they slept, both targets would pay for waking them, and that common cost would
push the ratio toward 100%.

## Source ports of GRE-in-UDP

Linux takes the source port from the socket, so each port has 16 sockets toward UDP 4754, selected by flow. A raw socket would need a
capability. With 64-byte packets of many flows, a batch then has no two packets for one message, so segmentation offload is lost.
The benchmark, edited to put its neighbors on UDP 4754, gave these medians of three rounds for uniform destinations:

| Bare relay | Relay, packets/s | Card | Ratio |
| --- | --- | --- | --- |
| With one source port | 395,000 | 195,000 | 50% |
| With 16 for each neighbor | 219,000 | 203,000 | 92% |

Packets of mixed sizes get little from that offload anyway. Toward other port numbers nothing changes, since the neighbor
identifies the sender by its source port.

The unedited benchmark, with the checks of martian sources and ECN, gave 94, 90 and 89% of the relay for uniform destinations, against
104, 115 and 96% at `01f17d4`. Those were alternating runs on a loaded guest, where the relay itself varied by 60%.
