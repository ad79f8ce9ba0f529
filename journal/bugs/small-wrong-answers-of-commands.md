# Small wrong answers of the commands and the manual

**Found by** an independent tester, a model. None of the fixes has a cost.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a password in the config, `config show` printed `{unused: }` as an empty string, which a commit refuses. | The YAML library quotes a missing value inside braces. | It is written as `null`. | `TestShownConfigWithMissingValueInBraces` |
| `mrt dump x.bz2` wrote uncompressed data, on which `bgpdump` crashes. | Only `.gz` was recognized. | The name is refused. | `TestDumpIsNotSavedAsFalseBzip2` |
| `config confirm 2` printed "Confirmed revision 3". | That is the confirmation's own revision. | It prints both. | `TestConfirmationNamesBothRevisions` |

The changelog claimed that a committed config with a repeated `<<` fails closed. It keeps the meaning that it had in its release, and the text now says so.
Rejecting its routes was not tried: two merge keys usually set different fields, and an upgrade would then drop working sessions' routes.
Four more sentences and four links of the manual were corrected.
