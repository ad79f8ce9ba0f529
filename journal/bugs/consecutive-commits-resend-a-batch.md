# Consecutive export commits sometimes resent unchanged routes

**Found by** the project's CI at `b0ad04f`. A model found the second and third causes by reading.

**Symptom.** Four commits without a pause each added one prefix to a rejecting list. Of 1M unchanged routes, 32,768 were sent again.
With 100 commits and 40 more neighbors on a busy core set, `f7a2331` resent 12,180 routes, and the fix none (one run each, side by side).

**Causes.**

1. The publisher lists its comparisons, makes them without a lock, and repeated them if the config version had changed. A commit changes
   that version before it changes the neighbors' rules. A list made in between lacked the new rules, and a missing comparison counts as a change.
   The race is likely because a commit gets the selection lock just as the reselector hands over a step.
2. A route that one commit's import had changed, and that the next commit overtook before its publication, was never compared, because the
   [new rules do not apply to it](outdated-change-compared-under-new-export.md).
3. A [provisional](deferral-covers-every-source.md) route that differed under the new rules was sent again under the earlier ones.

**Wrong guess.** `9882eac` had nothing to do with it.

**Fix.** The publisher repeats its comparisons if any neighbor's rules have changed. An overtaken route is compared under the export rules of the config
that selected it, and an unchanged provisional one waits for the full selection.

**Cost.** One more comparison for each overtaken route. That was not measured.

**Tests.** `rib.TestComparisonThatStartsInsideCommitSendsNothing`, `rib.TestCommitsThatOvertakePublicationsSendNothing` and
`rib.TestUnpinnedRouteFollowsTheEarlierExportWhileUnchanged`, one for each cause. Black box: `TestConsecutiveCommitsSendOnlyChanges`.
