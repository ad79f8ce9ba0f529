# A route that found no free next hop ID was never retried

**Found by** a model that tested 00381d8b. The model that fixed it found the second symptom by looking for the same mistake.

**Symptom.** 16 links sent one table at the same time, each in its own order. The partial sets used up the 8,192 IDs, and no prefix ever got
the one set that the final table needs. Likewise, a route server that replaced its next hops quickly made another neighbor's path stay rejected.

**Cause.** Nothing remembered a refusal, and unused sets were freed only after two collections that are 30 s apart.

**Fix.** Selection flags a prefix that lacks its set. While one does, collections run every second, plus 5 µs for each such prefix, which bounds the share of the
retries when the pool stays full. A collection that leaves a free set selects those prefixes again, and otherwise logs them. Import rules
likewise record a refused attached next hop, and the neighbor's paths are evaluated again once IDs are free.

**Options.** A larger pool does not help: 16 links have 65,519 possible sets, and 16-bit IDs. Freeing an ID at its first unused collection
would let a packet between two cards outlive it.

**At a takeover.** A model that tested the fix found that a standby filled its pool in its own order, and dropped the stream's definitions that did not fit. A quiet
switchover at the limit then moved sets between prefixes. Definitions are now adopted beyond the limit, and the standby's own sets yield to them
(`TestSwitchoverAtMultipathSetLimitChangesNoEntry`).

**Cost.** One test of a flag for each selected prefix. The black-box test of the first symptom, which failed after 100 s, takes 7 s with the router's start.

**Tests.** `TestPrefixGetsItsMultipathSetOnceOneIsFree` and `TestPathGetsItsAttachedNextHopOnceOneIsFree`. Black box:
`TestMultipathAfterConcurrentTransfers`, `TestMultipathSetsAreReassigned` and `TestReplacedClientsOfARouteServerCostNoRoute`.
