# Routes kept the attributes of the previous import policy

**Found by** an independent tester, a model.

**Symptom.** After a commit that disabled two ports and changed a community, up to 91,136 routes stayed advertised with the old one.

**Cause.** A selection worker caches evaluated paths by their cell. The rules could change during its pass, and were not part of the key.
Neither was the neighbor's router ID.

**Fix** (`3567717`). Rules change only under the selection lock, whose release invalidates the cache. The generation in the key also
changes with the rules and with the router ID.

**Cost.** Not measured.

**Tests.** `rib.TestPathCacheDistinguishesRulesAndRouterIDs`. Black box: `TestImportPolicyChangeDuringSelection`.
