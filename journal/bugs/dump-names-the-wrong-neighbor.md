# A dump that spanned a commit named the wrong neighbor

**Found by** two independent testers, both models.

**Symptom.** While a client read `/v1/routes`, commits removed one neighbor and added two. The dump ended normally, and gave the
new neighbors' paths the removed neighbor's address, or none.

**Cause.** The dump translated source and port IDs with the config of its start, and a commit reuses IDs.

**Fix.** The RIB names the neighbor and the port when it reads each route. It keeps the last name of a released ID, because an
exported route can outlive its neighbor for a moment. An MRT dump has its peer table first, so it fails with a clear error at a
path whose neighbor or AS is not in that table.

**Rejected.** Failing every dump that spans a commit would refuse right answers. Reloading the processor's config for each route
leaves a window, since the RIB changes before that config is published.

**Cost.** Not measured.

**Tests.** `TestWalkNamesTheNeighborThatReusesASource`, and the black-box `TestDumpAcrossCommits` and `TestDumpWithNewNeighbor`,
which failed before.
