# BFD packets from a second address

**Problem.** A nonzero Your Discriminator alone selects a session (RFC 5881 section 6). But each session has a socket that is connected to its
neighbor, so that [no flood displaces its packets](bfd-engine.md#sockets-for-each-session), and the kernel dropped those from any other address.

| Option | Verdict |
| --- | --- |
| Unconnected sockets, steered by discriminator with `SO_ATTACH_REUSEPORT_CBPF` | Not built. It isolates best, but the program returns an index, and indexes shift whenever a socket closes. |
| One further, unconnected socket for each local address, with a filter that lists its discriminators | Not built. A jump spans 127 of them, and an exchange may have 1,000 sessions on one address. |
| The same, with discriminators that share a prefix | Not built. Each neighbor would learn those bits of every other session's discriminator. |
| The same, with discriminators whose product with a random key is below 2^20 (**chosen**) | The filter has a constant size, and admits one in 4,096 guesses. |

The sessions keep their own sockets, so a flood still cannot displace a packet from a configured address.
`TestFloodDoesNotDisplacePacketsFromASecondAddress` sends 30,000 guesses ahead of one from a second address.

**What remains.** A neighbor knows its own discriminator. If it floods from an unconfigured address, it can displace the packets of other neighbors of
that local address which also use an unconfigured one. Each cycle costs one more empty read for each local address, which was not measured.
