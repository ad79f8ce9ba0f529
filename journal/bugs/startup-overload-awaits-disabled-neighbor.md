# A disabled neighbor kept a starting router overloaded

**Found by** a model that tested 00381d8b.

**Symptom.** A router with a disabled loopback neighbor carried no transit traffic for the 120 s after its start.

**Cause.** It awaited the table of every loopback neighbor that IS-IS could reach.

**Fix.** It awaits only the enabled ones. A neighbor that has disabled the session at its own end still costs the grace period, since that looks like a slow start.

**Test.** Backbone: `TestStartupOverloadAwaitsNoDisabledNeighbor`.
