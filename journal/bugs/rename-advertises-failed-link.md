# Renaming a port whose BFD was down advertised its static route

**Found by** an independent tester, a model, as a gap of `9d0171c`.

**Symptom.** In 12 of 13 renames, the neighbors got an announcement of the dead route and then its withdrawal.

**Cause.** Cards report ports by name, and a port without a report counted as up.

**Fix.** Until the report arrives, the tables take the failed families from the directory's history of the port's ID.

**What remains.** By reading, a renamed port without carrier still counts as up until its card reports it, like any new port.

**Test.** `router/TestRenameOfFailedPortAdvertisesNoRoute`.
