# A change under an earlier config was compared under the new export policy

**Found by** an independent tester, a model, as a regression of `25e7b9e`.

**Symptom.** A costly commit renumbered a tag in both import and export. Routes that then got the customer's "do not export" community stayed advertised until their evaluation.

**Cause.** The route had the old tag, which the new export only strips. The result equalled what the neighbor held, so the change was dropped.

**Fix.** A changed route that is still outdated is not compared under other export rules. It is sent under those of its own config.

**Cost.** During such a commit a neighbor can be sent a route that it holds already.

**Tests.** `rib.TestChangeOfOutdatedRouteIsNotComparedUnderNewExport`. Black box: `TestSuppressionDuringTagRenumbering`.
