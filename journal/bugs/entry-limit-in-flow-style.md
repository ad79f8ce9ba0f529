# A config below the entry limit was refused

- **Found by** an independent tester, a model.
- **Symptom.** 250,000 routes written as `- {prefix: P, discard: true}` are 750,000 entries, and were refused as over 1,200,000.
- **Cause.** An entry in braces counted twice, for its `{` or `,` and for its colon.
- **Fix.** That colon no longer counts.
- **A second input.** Another tester, a model, had 610,000 items refused because commas in their comments counted. Comments are now skipped up to the first quote that could end a string, since a `#` can be inside one (`router/TestCommaInCommentIsNoItem`).
- **Cost.** A text such as `[a: 1, b: 2]` has three nodes for each counted entry, so the bound on the syntax tree is half as large again. Memory was not measured.
- **Test.** `TestEntryLimitIsEqualInEveryStyle` in `internal/platform/yamlfile`.
