# IS-IS whose takeover changes nothing

A model designed, wrote and tested this. The machines are in 78b1a2e, and their wiring in caf7529.

## Problem

Without an IGP the router could not join a backbone. A takeover, also after the loss of both processors, must change
no adjacency and no LSP, and Debian's FRR has neither role of RFC 8706, so no neighbor can be asked to help.

## Design

The cards own the adjacencies and store records. The processor floods, and a successor starts from the records alone.
Own LSPs are a function of the config, the adjacencies and the previous own LSPs. "Has anything changed?" is answered by
encoding the content with the current sequence number and comparing bytes, which also covers a new password.

| Question | Chosen | Other option, and why not |
| --- | --- | --- |
| What does a CSNP list for an LSP that is not stored yet? | The last stored version | Delaying CSNPs until all is stored would starve them under churn. Listing the new version acknowledges it. |
| Which adjacency has a port whose card has not reported? | The one in its record | The own LSP names neighbors, but not ports, so SPF could not use it. |
| Two contents with one sequence number | The higher checksum wins. | ISO 10589 purges it. Both reach the originator, but a purge removes the router meanwhile. |
| Hellos after a BFD failure | The handshake completes, and the adjacency is not advertised until BFD is Up. | Holding it Down never ends with FRR, which runs BFD only while it has the adjacency. |
| Hold time without a processor | The remaining grace period, rounded up | Rounding down ends the adjacency up to 1 s inside the grace period. |
| Which neighbors does a starting router await under overload? | Those that it reaches, after 1 s without SPF | In a network that starts as a whole, overload hides the distant ones, and all routers would wait 120 s. |
| An invalid TLV of a known type | The PDU is dropped and counted. | RFC 8918 would skip the TLV. That is the better rule if such LSPs turn up. |

## What failed

- After a grace period, a returning router stayed Down for up to 3 s. Its neighbor was Initializing already, so nothing there changed and it sent
  no hello. The simulation found that. Any hello with a lower state than the receiver's is now answered at once.
- The first version did not resend an LSP that an SNP lacked while it was in flight. Reading the handshake showed that the first LSP can precede
  the neighbor's Up, and would then wait 5 s. It is resent now, and the first CSNP of an adjacency is answered with CSNPs for the same reason.
- The codec had its own Ethernet framing, which duplicated that of `packetsocket`. It was deleted.
- On a link with both families FRR ran BFD only from its link-local address. 0b1d144 adds that session.

## Results

Two shared cores of an AMD EPYC, beside other load.

| Check | Result |
| --- | --- |
| `go test ./test/isis -run Simulated -schedules 2000` | No violation. Removing rule 2, or rule 1 from PSNPs or from CSNPs, fails within 13 ms of virtual time. |
| `FuzzDecode`, 60 s | 2.1 million inputs, no failure |
| SPF for 1,000 routers, 2,050 links and 6,052 routes | 1.4 to 1.7 ms, and 2.4 to 3.0 ms more for the alternates of 23 adjacencies (3 runs) |
| `BenchmarkConvergence`, 1,000 routers in virtual time, 5 ms between sites, one run | Link cut 41 ms, repair 57 ms, cold start 630 ms, a core's power loss 630 ms. The records have 167 KB. |

The 630 ms are the sum of the throttle's gaps from 10 to 320 ms. The virtual times exclude CPU time, and the benchmark itself takes 7 minutes.
