# A recovery withheld or withdrew an originated default route

**Found by** a model that tested 00381d8b.

**Symptom.** The router had learned a default route, and a customer had `default_originate`. After the loss of both processors, a customer without graceful restart had no
default route until the transit had returned or the grace period had ended. If the learned route had expired meanwhile, the successor withdrew the originated one.

**Cause.** The export derived the originated route from whatever record the default prefix had. An unresolved or expired entry has none.

**Fix.** An originated default route depends on no record. An update group that originates it encodes it also for a default prefix without one, and every transfer includes it.

We rejected giving an unresolved entry the placeholder record. The other neighbors, which may retain the learned route, would then be presumed to hold none.

**Limit.** If a commit removes `default_originate` while the entry is unresolved, the withdrawal waits until it is resolved.

**Cost.** One test for each batch and publication. The customer is sent the route again when the entry is resolved.

**Tests.** `router/TestRecoveryWithholdsOriginatedDefault` and `router/TestExpiryWithdrawsOriginatedDefault`.
