# API connections

**The token went to whoever listened.** On loopback the client used plain HTTP, and any local user can bind the port of a
stopped process.

| Option | Result |
| --- | --- |
| Unix sockets in the state directory | Not built. Prometheus and remote clients would still need TCP, so there would be two transports. |
| A challenge and response inside HTTP | Not built. A listener could relay it to another process of the router, and it would be our own cryptography. |
| TLS only | Not built. It breaks every existing script and scrape config. |
| The client always uses TLS, and a loopback port accepts both | Chosen. The first byte of a connection selects the protocol. |

**1,000 idle connections blocked the API**, because a listener that stops accepting at 256 lets idle connections keep their
slots. Now a full table evicts its oldest idle connection. With one shared table, 255 idle keep-alive connections would make
two new clients evict each other, so connections that have not shown the token have their own table. A new one is safe for
250 ms, so that a burst of real clients is delayed and not dropped.
