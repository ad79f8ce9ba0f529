# A prefix in both IS-IS and BGP was withdrawn from the BGP neighbors

**Found by** a model that tested 00381d8b.

**Symptom.** A router added a subnet to IS-IS that it also originated in BGP. The other routers withdrew it from their external neighbors, without any message.

**Cause.** The IGP's route is a local route, and a local route replaced both the FIB entry and the exported record. It has none of its own.

**Fix.** The entry follows IS-IS, and the record is that of the best BGP path. What depends on the exported route's source reads it from the record:
split horizon after a change of source, a commit that changes only communities, and the limit of records. The FIB stream has the record's fingerprint, so a takeover sends nothing.

**Options.** An entry with the BGP source and the IGP's port would have needed none of that. But the cards would delete it at that neighbor's deadline,
and with it the route to a loopback that IS-IS still has.

**Limit.** The cards do not know the BGP source of such an entry. After the loss of both processors, a change of that route which was still unsent
reaches a neighbor with the next path or with End-of-RIB, and not ahead of them.

**Cost.** One comparison for each published route.

**Tests.** `TestBGPPathOfAnIGPDestinationStaysAnnounced`. Backbone: `TestPrefixInISISAndBGPIsStillAnnounced`.
