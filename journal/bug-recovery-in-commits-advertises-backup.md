# A recovery without tables amid commits advertises a path that is not the best

**Found by** an independent tester, a model, with `TestUpdateOrderUnderOverlappingCommits`. **It is open, and not traced to its end.**

**Symptom.** The active processor is killed while the standby is not ready, between commits that move the preference from one source to another. Receivers are sent about 5,000 announcements of the source that
an earlier config preferred, with the import and export of the current one. Each is a path that the current config accepts, and the final tables are right.
In runs side by side, that happened in 1 of 4 at `865e883` and in 1 of 3 at `cbe57c1`.

**Likely cause.** The installed source resends first, and the [deferral](bug-deferral-covers-every-source.md) does not cover it in every order of commit and resend.

**Test.** That one, as an expected failure.
