# A second takeover never sent a frozen route to a neighbor

**Found by** seed 305543 of the simulator at 82b545fd (`outdated-route`).

**Symptom.** A takeover with a late card interrupted a neighbor's first table transfer. A second one followed before that card had joined. The
neighbor never got a route of the late card's neighbor.

**Cause.** A transfer ends without the frozen prefixes, so its watermark claims the whole table. That is safe while a standby takes their routes for
unknown. Since 0bc99d52 the copy of the installed entries gave every inherited entry its fingerprint, to spare the postponed ones a re-export.

**Fix.** Only the entries whose selection the promotion has postponed get it. A transfer waits for those.

**Tests.** `rib.TestNextStandbyGetsAFrozenRouteAsUnknown`, and that seed with the fix applied.
