# A helper's crash at a deadline withdrew prefixes that had a replacement

**Found in** the project's own records.

**Symptom.** Without nonstop routing, a helper crashed 0.3 s before a neighbor's deadline. Its successor withdrew 3,798 of 4,000 prefixes, although
it forwarded them to another neighbor, which was still resending its table.

**Cause.** No withdrawal of an expired route was held, not even if the FIB had a replacement whose attributes were still unknown.

**Fix.** The standby holds every path in both modes (`standby-paths-in-both-modes.md`), so the successor advertises the replacement at once.

**Failed attempt.** `357ff92` held the withdrawal of a prefix that was forwarded over an awaited path, and passed the test of this bug. An independent tester, a model, then found 3,132 of
4,000 expired paths still advertised 2 s after the deadline, and the last after 12.6 s (`record/TestExpiredPathIsNotAdvertised`). That breaks P2, so it was undone.

**No fix without tables.** Within those 2 s, a successor that lacks the replacement's attributes can only withdraw the prefix or leave the expired route. Invented attributes could leak the
prefix or hide a loop. After the loss of both processors only the replacement's neighbor has those attributes, and it sends them when it likes.

**Tests.** `record/TestCrashAtDeadline`, `record/TestExpiredPathIsNotAdvertised*` and `scenarios/expiry-crash-with-replacements.yaml`.
`record/TestCrashAtDeadlineWithoutTables` allows that one withdrawal, and checks everything else.
