# Who serves the management endpoint

**Problem.** Release 0.5.0 had ten API ports, fixed at the first start, and one token that also authenticates the fabric. A remote client had to know which processor is active, and Prometheus needed ten targets and an admin's rights.

**Options.** Only the last was built. The others fail on paper.

| Server | Why not |
| --- | --- |
| The active processor binds the address | A paused processor keeps its socket, so the successor cannot bind. With `SO_REUSEPORT` the paused one gets half of the connections. On separate machines the address would have to move. Nothing answers while both are dead. |
| A line card | TLS handshakes and dumps would share a heap and a CPU with forwarding, and that card's crash would end access. |
| An eleventh process | Every router would pay for it, and adoption, holds and the lab assume ten. |
| The supervisor, as a reverse proxy (74c4c8e3) | Chosen. Its death closes the endpoint, but systemd restarts it in 0.1 s. |

**Settings.** The supervisor has no config, so it keeps one long request open to each processor. Asking the active one for each client request was the first plan: it would let unauthenticated clients load the processors, and make a card's answer wait 3 s while both are dead. Following only the active one would put a search and a TLS handshake into every takeover. The next request acknowledges a revision, and a commit that changes `management` waits for that, so a new token works, and a revoked one fails, from the acknowledgment on. Requests that change a processor carry the client's token, which the processor checks again.

**Trust.** Every certificate is self-signed with the name `nsfr`, so a client pins it. Proving the router's identity by its knowledge of the token's hash would need no pin, but every reader of the config knows the hashes, and could then collect an admin's token.

**The committer** is a trailer of the stored comment. A field of its own changes the hash of a snapshot when an earlier release encodes it again, so it would have needed format version 3, and the first commit would have ended the way back to 0.5.0.

**Measurements.** 60 x 1M with 20,000 changes/s and a BMP transfer, router on 8 cores, three runs of the whole command. `nsfr version` takes 15 to 16 ms.

| Command | Local | Through the endpoint |
| --- | --- | --- |
| `show bgp summary` | 25 to 27 ms | 25 to 28 ms |
| `show fib`, 1M entries | 0.95 to 1.11 s | 0.93 to 0.98 s |
| `support-bundle` | 86 to 94 ms | 120 to 151 ms |
| `/metrics` of ten processes, 224 kB | | 39 to 49 ms |
