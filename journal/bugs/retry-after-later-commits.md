# The retry of an applied commit failed

- **Found by** an independent tester, a model.
- **Symptom.** The retry of a rollback got 404 once its target's text was no longer retained. The retry of a commit with `<redacted>` got 412 after the password had changed. Both answers say that nothing was applied.
- **Cause.** A retry was planned against the current revision, and then recognized by the resulting text.
- **Fix.** Each revision stores a hash of the request as the client sent it, and the history is searched before a failed plan counts. The field makes a snapshot format version 2, because an older binary would encode it without the field and get another hash. Revisions that earlier releases committed are still compared by their text.
- **Rejected.** Planning again against the first attempt's base needs no new field, but 1,000 request IDs are remembered and only 50 texts.
- **Cost.** One more read from a majority for each commit, not measured.
- **Test.** `TestRetryDoesNotDependOnLaterRevisions` in `internal/processor`.
