# A takeover moves routes back to a reflector whose routes are about to expire

**Found by** a model that tested 3eb33345.

**Symptom.** A loopback reflector is absent, and its routes have [given way](../reflected-copies.md#a-copy-that-expires) to the other reflector's copies. The second of two
quiet switchovers then programs 2,000 to 4,000 of 20,000 entries twice, and sends their unchanged routes to external neighbors. One switchover after a restart of the standby does too.

**Cause.** The copy of a neighbor's paths (`readMarks`, `finishCopy`) lacks `adjRIBIn.isExpiryImminent`, and `RecordPrepareExpiry` precedes the copy. The standby therefore selects the
stale paths. Its promotion installs them until its own `scheduleExpiryPreparation` takes effect.

**Fix.** The state follows from the deadline, which the cards hold, so it is no longer replicated. A successor derives it before its promotion.
Adding it to the copy was rejected: that changes a second format, and [the record](new-record-drops-earlier-standby.md) already broke an upgrade.

**Cost.** A takeover in the last quarter of a reflector's grace period first selects that reflector's stale prefixes again. That was not timed at full size.

**Tests.** `router/TestTakeoverReturnsToExpiringReflector`.
