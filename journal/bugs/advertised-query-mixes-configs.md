# `show route --advertised-to` mixed two configs

**Found by** an independent tester, a model, who read `3567717`.

**Symptom.** During an evaluation it listed 94,624 routes for a neighbor that held none.

**Cause.** The query applied the new export rules to outdated routes.

**Fix.** It applies the rules under which each route was sent. The cost was not measured.

**Tests.** `rib.TestWalkAdvertisedMixesNoConfigs`. Black box: `TestAdvertisedQueryDuringEvaluation`.
