# A neighbor's settings are part of its compiled policy

A model designed and wrote this, in 302cb2f3 and b5b9d678.

## Problem

Roles, `local_as`, `remove_private_as`, `default_originate` and `$neighbor` each change what one session imports or exports. Commits, export groups,
copies to the standby and recoveries all decide by a policy's fingerprint whether a result still holds.

As separate fields, each would have needed a case in all four. So the library binds them to the neighbor's chain, and the fingerprint covers them. Neighbors
share the compiled terms, and those with equal lists and settings still share an export group.

## Default routes

| Option | Cost |
| --- | --- |
| The session sends it after its OPEN | It is in no table. Watermarks, the standby and `show route --advertised-to` would each need a special case. |
| An originated static default | Every other neighbor needs a filter, and a learned default loses to it. |
| **A placeholder record for the default prefix** | A router without a default route discards unmatched packets instead of answering that they are unreachable. |

## Search

The first search ran the import policy on every attribute set, because an operator searches for the tags that import adds. Over 60M paths
on 8 cores that took 1.3 to 1.4 s, against 0.06 s for the best paths. The profile was flat, with a quarter in the policy. Since 7ab8f65b a set that does not match as
received is skipped, unless the policy can add what is searched for. That takes 0.54 to 0.62 s. We kept no index by community, because each route change would pay for it.
