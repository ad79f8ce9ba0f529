# A path with the `local_as` of another session is no loop

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** A route that the router had sent under `local_as` returned from a customer and was selected. Its receiver then withdrew it, and the route oscillated
  five times a second, without any fault.
- **Cause:** `local_as` replaces the router's AS in the path, but `newImportRules` in package `policy` counts it as a loop only on its own session.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestPathWithLocalASOfAnotherSessionIsALoop`
