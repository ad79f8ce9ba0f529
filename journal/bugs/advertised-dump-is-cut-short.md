# A dump of advertised routes was cut short and ended normally

**Found by** an independent tester, a model.

**Symptom.** The receiver began a graceful restart during `GET /v1/routes?advertised_to=`. The dump ended normally after about 300
of 100,000 routes.

**Cause.** Each prefix was looked up in the neighbor's current stream, and no stream meant "not advertised".

**Fix.** The dump fails if the neighbor's stream at its end is not the one at its start.

**Cost.** Such a dump must be repeated.

**Test.** The black-box `TestAdvertisedDumpDuringRestart`, which failed 3 of 3 runs on `bc31373`.
