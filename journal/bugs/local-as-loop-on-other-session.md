# A path with the `local_as` of another session was no loop

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** A route that the router had sent under `local_as` returned from a customer and was selected. Its receiver then withdrew it, and the route oscillated
  five times a second, without any fault.
- **Cause:** `local_as` replaces the router's AS in the path, but `newImportRules` in package `policy` counted it as a loop only on its own session.
- **Fix:** Every import policy rejects every `local_as` of the router, and its fingerprint follows that set. A number that is also a neighbor's `as` still counts only
  on its own session, because that neighbor would otherwise lose all its routes. Prepending both numbers on export would keep the plain loop check, but changes what the neighbor is sent.
- **Cost:** A router with a `local_as` scans each distinct path once more, which was not timed, and a change of the set evaluates all imports again. Routes through a
  separate network that still uses the number are rejected. Without a `local_as` it is one nil check.
- **Tests:** `backbone/TestPathWithLocalASOfAnotherSessionIsALoop`, `policy.TestImportPolicyDependsOnlyOnTheLocalASesThatNoNeighborHas`
