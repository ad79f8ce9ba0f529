# A confirmation with a used request ID confirmed nothing

- **Found by** an independent tester, a model.
- **Symptom.** A script used one `request_id` for a commit and for its confirmation. The confirmation got 200, and the revision rolled back.
- **Cause.** `Snapshot.Apply` took any entry with the ID for an earlier attempt, and compared nothing for a confirmation. The same mistake acknowledged a confirmation with the ID of an earlier confirmation. The API's own search for the ID, for a commit without changes, compared nothing either.
- **Fix.** One function, `configstore.FindAttempt`, decides what a retry is: a commit of the same change, or a confirmation of the same revision. Any other use of an ID is a conflict. A confirmation is recognized by repeating its predecessor's text, which also holds in stored histories.
- **Rejected.** Separate ID spaces for commits and confirmations would accept the script, but `config history` would then show one ID for two revisions.
- **Cost.** Not measured.
- **Test.** `TestRequestIDOfAnotherRequestIsAConflict` in `internal/processor`.
