# A drain is a key of the config

A model designed and wrote this, in 0740ad54 and c7b7270e.

## Problem

Moving traffic off one link took a new policy on both routers. A drain must also survive a takeover and a restart of the whole router,
since a drained router is usually about to be restarted.

| Where it is kept | Cost |
| --- | --- |
| Records on the cards | Lost with a restart |
| A replicated file of its own | A second store, with its own rules for an old or empty disk, and a change of the tables that no revision orders |
| **The config** | It needs the standby, as each commit does. |

The config gives durability, the history and one step for each prefix. Its danger is automation that pushes a file during the maintenance. So a text
without the key keeps the drains, also in a rollback, and only the key itself or `undrain` ends one.

## BGP

The drain is a rule of the RIB after the policies, not a generated term. A policy cannot tell whether this router is a route's next hop, and
a drained reflector must not lower the routes that it only reflects. For the same reason a drained router leaves the routes from its loopback neighbors alone:
they are the other exits.

The community of a neighbor also acts after the import policy. Before it, the usual `local_preference: 200` for customers would cancel their drain.

## IS-IS

Our own metric moves only the traffic that leaves. For the other direction we considered raising a link's metric whenever the neighbor's LSP has the
highest one. Both ends would then keep each other drained forever. The hellos carry RFC 8500's reverse metric instead. FRR 8.4 keeps
the adjacency when it gets that TLV.
