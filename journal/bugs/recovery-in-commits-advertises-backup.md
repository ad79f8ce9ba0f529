# A recovery amid commits advertised a path that is not the best

**Found by** an independent tester, a model, with `TestUpdateOrderUnderOverlappingCommits`.

**Symptom.** The active processor is killed while the standby is not ready, between commits that move the preference from one source to another. Receivers are sent about 5,000 announcements of the source that
an earlier config preferred, with the import and export of the current one. Each is a path that the current config accepts, and the final tables are right.
In runs side by side, that happened in 1 of 4 at `865e883` and in 1 of 3 at `cbe57c1`.

**Wrong guess.** That the successor had no tables, and the installed source resent first. With [that leak](resent-feed-leaks-under-new-export.md) fixed, 1 of 3 runs still failed.

**Cause.** In the failures, the kill directly followed a commit that had waited for a new standby, so that standby was probably still copying. Its promotion pins only the entries whose own source's
path is missing. The others were selected under the new config without the better source, and the deferral covered only pinned entries. A unit test shows that. No log of a failed run was examined for it.

**Fix.** In recovery mode, every installed route that a commit moves is unpinned in the sense of that fix. A promotion with missing paths in an unfinished commit makes every prefix outdated,
so that this also covers what the standby had evaluated by itself.

**Cost.** One more selection of the table in such a takeover (not measured). Until the full selection, a neighbor whose export has changed is sent only withdrawals, repairs, new prefixes and
the routes that a pin would have given it.

**The checker** also reported a "returned route" after such a kill, before and after the fix. By reading, that is recovery mode as promised: a volatile prefix loses its best source, takes the best path known so far, and then the
resent one of the second source. From a takeover without a ready standby until the tables match, it now draws no conclusion about the second and third source from a worse route. Its other checks are unchanged.

**Tests.** `rib.TestPromotionWithMissingPathsLeaksNoKnownPath` and `rib.TestRandomDeferralsConverge`. Black box: that one, most often with `ACTIONS=commit,kill`.
At `84adbb8` it passed 5 of 5 runs with its defaults and 3 of 3 with those actions. At `f7a2331`, both runs with more kills had a wrong source.
