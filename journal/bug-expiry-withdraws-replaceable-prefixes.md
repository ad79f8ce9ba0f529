# A helper's crash at a deadline withdrew prefixes that had a replacement

**Found in** the project's own records.

**Symptom.** Without nonstop routing, a helper crashed 0.3 s before a neighbor's deadline. Its successor withdrew 3,798 of 4,000 prefixes, although
it forwarded them to another neighbor, which was still resending its table.

**Cause.** No withdrawal of an expired route was held, not even if the FIB had a replacement whose attributes were still unknown.

**Fix.** The expired path leaves every FIB within 2 s, and a prefix without a replacement is withdrawn within 2 s, as before. One that is forwarded
over an awaited path stays advertised until that path arrives or the hold on withdrawals ends.

**Cost.** For that time, neighbors hold the expired route's attributes for a prefix that the router delivers over another path. A successor without
the standby's tables has only these two choices. Invented attributes could leak the prefix or hide a loop. With nonstop routing the replacement is known at once.

**Remaining.** That breaks the 2 s of P2 for those attributes. `record/TestExpiredPathIsNotAdvertised` shows it, and is expected to fail.

**Tests.** `record/TestCrashAtDeadline`. `rib.TestExpiredRouteIsWithdrawnOnlyIfItsReplacementIsNotResent` and
`scenarios/expiry-crash-before-export.yaml` replace versions that required the withdrawals.
