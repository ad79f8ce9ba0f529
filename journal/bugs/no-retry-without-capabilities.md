# No retry without capabilities

**Found by** an independent tester, a model.

**Symptom.** A neighbor that answers capabilities with Unsupported Optional Parameter never got a session (RFC 5492 section 3).

**Cause.** Every OPEN had capabilities.

**Fix.** After that NOTIFICATION the OPEN has none, if IPv4 is configured. That lasts until one session is established. An OPEN with capabilities
from the neighbor ends it too, and closes a connection on which the router has omitted its own. So a stray NOTIFICATION costs a capable neighbor nothing.

**Cost.** One refused attempt before each session with such a neighbor.

**Tests.** `router/TestRetryWithoutCapabilities` and `session.TestOpenOmitsCapabilitiesOnlyForANeighborWithout`.
