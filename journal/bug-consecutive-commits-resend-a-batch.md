# Consecutive export commits sometimes resend unchanged routes

**Found by** the project's CI at `b0ad04f`. **It is open and not traced, and no fix has been built.**

**Symptom.** Four commits without a pause each added one prefix to a rejecting list. Of 1M unchanged routes, 32,768 were sent again.
The same test had passed in a run of the whole suite a few commits earlier, and in one at `cbe57c1`.

**Leads.** That count is the largest step of the reselector, so one publication probably met the next commit. `9882eac` and `4e5344c` changed which routes are compared.

**Test**, as an expected failure: `TestConsecutiveCommitsSendOnlyChanges`.
