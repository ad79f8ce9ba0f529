# Ethernet: packet sockets forward, and the kernel does the rest

## Problem

Packets left only as GRE-in-UDP. BGP and BFD came up with BIRD and FRR, and a ping between real neighbors lost 100%.

## How frames reach the FIB

| Option | Result |
| --- | --- |
| Program the kernel's FIB | It has no epochs, stale marks or deadlines, and is not the table of one card. |
| XDP, tc programs, AF_XDP | Refused in a user namespace, so the router could not be tried without root. |
| AF_PACKET with `recvmmsg` and `sendmmsg` | Chosen. It fits the existing fast path, and nftables ingress chains apply. |

The kernel sees every frame too, and a `blackhole` rule makes it discard the transit ones. The first plan also turned on
global forwarding. That would make the kernel forward between management devices, and stop accepting their Router
Advertisements. It is not needed: the rule alone silences both families, and the per-device IPv6 setting gives the Router flag.

## Hosts that are not resolved

| Option | Result |
| --- | --- |
| Drop the packet, and ask the slow path to resolve | Loses the first ping and the first SYN. It needs a queue out of the fast path. |
| Hold the packet in the slow path | A second ARP queue, with its own limits and timers |
| Give the packet to a raw IP socket | Chosen. The kernel resolves and sends it. One system call, and no state but a rate limit. |

Forwarded packets bypass the kernel, so it never confirms an entry, and a host that changes its MAC address silently would
stay unreachable. Sending some packets of stale entries through the raw socket would fix that, but would put an established
flow through the output filter and reorder it. Instead the card asks the kernel to probe every entry that becomes stale.

## Following the kernel

An event only triggers a new dump, and a neighbor event only if it differs from the last one. Applying events to a copy is
cheaper, but after an overflow of the netlink socket the older events that remain would overwrite the newer dump.

A restarted card must remove the addresses of an interface that a commit removed during its absence.

| Option | Result |
| --- | --- |
| Own every address of the device | Deletes a management address, and forgets the device once it is out of the config. |
| Mark addresses in the kernel with the slot | A router without interfaces in the same namespace would delete them, and every card would dump the kernel's state at its start. |
| A file in the card's state directory | Chosen. If it is lost, an obsolete address stays, and nothing is deleted wrongly. |

## Offloads

veth delivers TCP packets of up to 64 KiB without checksums. They are segmented at ingress, because the fabric and GRE
ports cannot carry them, and each egress MTU applies to the segments. The first idea was to turn off receive offload and
handle only plain TCP and UDP. A subinterface's frames are merged at its parent, though, and a host on a veth pair sends
unsegmented VXLAN. So the segmenter finds the inner IP header by its length, and corrects one tunnel header.

## Speed

One core, 1M prefixes, 64-byte packets, on a busy machine: the card forwarded 201,000 packets a second and a bare relay 182,000.
The worst rounds had 148,000 and 172,000, so the two are equal within the noise. With 488,000 FIB changes a second on the same core
the card reached 67%. GRE had 53% to 64% in that case on that day, in release 0.5.0 too.

The first run had one core for the load, which was then the bottleneck of every case. The kernel cannot be given a core of
its own without root, because steering its input needs a privilege outside the user namespace. Its 104,000 include the load.

Byte counters add two atomic additions to each GRE packet. Three alternating runs of three 1 s rounds seemed to show a loss: 86%
to 95% of the relay with uniform destinations, against 93% to 107% for 0.5.0. Three more with 21 rounds of 150 ms gave 81% to 88% against 81% to 87%.

## What a review found

The model that wrote this code then asked what a host on another interface can do. One UDP packet with the neighbor's
address, TTL 255 and Your Discriminator 0 ended the BFD session, and with it BGP. A strict `rp_filter` would stop that, but breaks
asymmetric sessions and a default route into the TUN port. Each BFD socket now filters on its device instead.

The first test of a silent change of a MAC address also passed without the card's probes. It had shortened the kernel's reachable
time below its delay of the first probe, and then the kernel keeps probing by itself.
