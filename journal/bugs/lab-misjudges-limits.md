# The lab misjudged resets under a lowered limit

- **Found by:** an independent tester, a model, by reading.
- **Symptom:** After a commit had lowered `maximum_prefixes`, any Hard Reset of that session passed. A correct router that exceeded a limit on a link to another router violated P2.
- **Cause:** The record omitted the code inside a Hard Reset, and had no evidence at all about a Cease between routers.
- **Fix:** Emulated neighbors record that code, and a status records which limit the `last_error` of a link names. The code must be that of a lowered limit. For `maximum_prefixes`, the feeds and the churn log must also hold more prefixes of one family than the limit.
- **Failed attempts:** [Two earlier rules](lab-fails-correct-router.md) guessed from the config alone.
- **Cost:** Two optional fields in the record, whose version stays 3. A Hard Reset in an older record is taken for either limit.
- **What remains:** The bound counts every prefix that was ever announced, on a link by any emulated neighbor. A false reset below it passes.
- **Tests:** `checker.TestOnlyAnExceededLimitExplainsAHardReset`, `checker.TestOnlyAnExceededLimitExplainsTheLossOfALink`, `fleet/TestLabLoweredPrefixLimitOnLink`
