# A merge changed settings that it did not name

**Found by** a model that tested 00381d8b (the first two), and by the model that fixed them, by reading (the others).

| Merge | Effect | Cause |
| --- | --- | --- |
| `maximum_prefixes: {ipv6: 20}` into `maximum_prefixes: 10` | The IPv4 limit rose to 4,000,000. | Nodes of different kinds replaced each other. |
| `isis: {metric: null}` on a port | IS-IS stopped on it. | An emptied mapping was deleted. |
| `maximum_prefixes: 20` into a mapping | `warning_percent` was lost. | As the first |
| `null` for the last field of a peer group | The group was deleted. | As the second |
| Any, into `peer_groups: {<<: {to_a: ...}, to-a: ...}` | `to_a` was lost. | The names of a map were compared like field names. |

**Fix.** The schema decides each of these, not the syntax. A shorthand is decoded and written as its mapping before it meets one. An emptied mapping
stays if its presence is a setting, which holds for a pointer and for the entry of a map, but a removal never creates one. Merge keys are
inlined with the key comparison of their mapping's type.

Another testing model then found three inputs that should have been refused, and now are:

- An item that repeated its key, as after a forgotten dash, renamed the existing item. The merge had removed the first key before its check (`TestMergeRefusesRepeatedItemKey`).
- A repeated `<<` passed only in a merge (`TestMergeRefusesRepeatedMergeKey`).
- `isis: null` on a port turned IS-IS on in a whole file, and off in a merge (`TestNullCircuitRunsNoISIS`). A committed revision keeps its meaning, with a warning.
  A bare `isis:` still enables it: refusing that too, as 65015211 did, would have blocked the upgrade of such a router.

**Option not taken.** Merging the decoded values would need no rule for shorthands, but loses the comments, and cannot tell `false` from an omitted field.

**Tests.** `config.TestMergeOfRandomTextsChangesExactlyWhatTheyName` generates 600 seeded pairs of a config and a change from the type `Router`, so a new field is covered,
or fails the test for lack of a sample. Its oracle overlays the decoded settings, and shares no code with the merge. Also
`TestMergeKeepsEntriesOfAMergeKeyWhoseNamesAreSimilar`, and in the black box `TestMergeKeepsLimitOfOtherFamily`, `TestMergeKeepsScalarPrefixLimit` and `TestMergeOfDefaultMetricKeepsCircuit`.
