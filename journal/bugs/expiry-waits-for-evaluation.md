# The routes of a lost feed outlived their deadline during an evaluation

**Found by** an independent tester, a model.

**Symptom.** After the commit of 3,000 import terms for 20 feeds, 78% of the best feed was still installed 7 s after its deadline.
A hard clear left 89% after 3 s.

**Cause.** Each prefix that lost its path first had all its other paths evaluated under the new policies.

**Failed attempt.** It selected such prefixes under the old import rules, and passed the test. But a concurrent import could have its new
class index read against the old class table, and a commit that also changed neighbors or local routes mixed the two configs.

**Fix.** A commit keeps the config that it replaces, for as long as a prefix follows it. A selection pass evaluates new policies for 100 ms,
and then selects under each prefix's own config. The prefix stays outdated.

| Hazard | Answer |
| --- | --- |
| A path arrives after the commit | Its cell is marked as rewritten, and is evaluated under the old rules |
| Several commits | Each prefix belongs to one of up to 16 configs, in selection and again in export |
| The commit adds, removes or resets a neighbor, or changes a port | The old config omits it. A prefix that was installed through it, or has a local route, is selected only under the new one, behind all other changes. |
| The commit changes a neighbor's export | The route is encoded under its old export rules, and compared with the new ones when the prefix moves |
| A takeover | A route that the predecessor had moved returned to the old config if its path was lost. That [leaked routes](successor-returns-to-earlier-config.md), so a successor now discards the old configs. |

Withdrawing the routes until their evaluation was rejected on paper, because it drops traffic for which both configs have a path.

**Wrong guess.** An old config's export rules were first freed as soon as no published route followed it. The publisher can still hold
such routes, which 6 of 400 seeds of the random test showed.

**Cost.** The old policies stay in memory during the evaluation. A neighbor can be sent a route twice, and the first can be one that the
new config rejects. With 20 feeds of 100,000 routes on 4 CPUs, the last sampled route was replaced 0.6 to 0.8 s after the deadline, and 0.8 to 0.9 s
after a takeover in the evaluation (three runs each). Pausing the reselector during such a pass saved about 0.2 s, and was not kept.

**Open.** Routes that the commit itself removes are replaced at the pace of the evaluation, as are prefixes that a recovery pins.

**Tests.** `rib/earlierconfig_test.go`. Black box: `TestExpiryDuringEvaluation` and `TestChangedExportDuringEvaluation`.
