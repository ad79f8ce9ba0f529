# Two views of a path disagreed if its next hop was on another neighbor's port

**Found by** a model that tested the API, at `f7a2331`. Release 0.4.0 has both forms. Routing is right in both.

**The backup flag.** `show route --neighbor` flagged every path that used the backup port, because it read only that neighbor's path. It now runs the decision for such a path, which costs what the unfiltered dump does.
`router/TestBackupFlagOfNeighborDump` fails on `f7a2331`.

**The accepted count is not fixed, and no attempt was built.** While that other port is down, `show route` lists the path as rejected, but `accepted_count` includes it. The counter is kept at import, and knows no port states.
A fix needs a count for each port of each Adj-RIB-In. `router/TestAcceptedCountWithPortDown` is an expected failure.
