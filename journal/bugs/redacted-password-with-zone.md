# A neighbor with a zone could not keep its password

- **Found by** an independent tester, a model.
- **Symptom.** Committing the output of `config show` failed for the neighbor `fe80::2%lo`.
- **Cause.** A complete config has no zone in that address, and `RestoreSecrets` looked it up with one.
- **Fix.** The lookup removes the zone.
- **Cost.** Not measured.
- **Test.** `TestRedactedPasswordOfANeighborWithAZone` in `internal/config`.
