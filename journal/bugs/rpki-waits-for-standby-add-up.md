# The waits of RPKI records for a stopped standby add up

**Found by** a model that tested the fix of the records' copy to the standby.

**Symptom.** With three caches and a stopped standby, invalid routes stayed advertised for 20 s after their record. The manual says up to 5 s.

**Cause.** `rpki.Service.update` serializes the responses, and each one waits 5 s again for a standby that has already exceeded that timeout.

**Fix.** The timeout counts from the start of the copy in progress. Skipping a standby that is behind was rejected: under frequent changes it would never
catch up, so the router would never be ready.

**Test.** `router/TestStoppedStandbyDelaysRecordsOnce`.
