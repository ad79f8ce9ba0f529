# A leak into IS-IS left no ID for a new loopback

**Found by** a model that tested 00381d8b.

**Symptom.** During a leak of 32,000 prefixes, and for 10 minutes after it, a new loopback address got no route.

**Cause.** Host routes came first only among the new destinations of one computation. A withdrawn destination kept its ID for 10 minutes, whoever needed it.

**Fix.** The resolver first chooses the 31,744 routes that it serves: host routes, and then the others that are in use. A displaced route counts as
withdrawn. If no ID is free, a new destination takes that of one which has been withdrawn for 1 s, when no entry names it any more. A host
route keeps its ID for 10 s, because the session to a loopback needs the time of the loss for 5 s. All of this follows from the records in
the FIB, so a takeover continues it.

**Options.** A reserve for host routes would lower the limit for the others, and leave the 10 minutes. Reuse at once would send the old
prefix's packets along the new one's paths until the RIB has caught up.

**A first version** let any number of host routes displace the others. A model that read it saw that a leak of host routes would then remove every
subnet and the default route, so they displace others only up to half of the IDs (`TestLeakOfHostRoutesDisplacesNoSubnet`).

**Open.** During a leak, a subnet that is withdrawn for over 1 s loses its ID to a leaked prefix, since nothing tells the two apart.

**Cost.** Only above the limit: a sort of the routes at each computation, and 1 s until the new loopback has its route.

**Tests.** `TestNewDestinationGetsAnIDDuringAndAfterALeak`. Backbone: `TestNewLoopbackIsRoutedAfterALeakIntoISIS`.
