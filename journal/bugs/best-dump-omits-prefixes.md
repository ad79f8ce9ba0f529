# A dump of best paths omitted usable prefixes

**Found by** an independent tester, a model.

**Symptom.** `/v1/routes?best=true` lacked prefixes while the preferred one of two full feeds went down, and ended normally.

**Cause.** It decoded only the path of the installed entry's source. Between that path's removal and the next selection there is none.

**Fix.** If the installed source has no usable path, the dump runs the decision process on all paths of the prefix, as a full dump does.

**Cost.** Those prefixes take as long as in a full dump. The time was not measured.

**Tests.** `TestBestWalkHasPrefixesThatAwaitSelection` (0 of 10 before), and the black-box `TestBestDumpOmitsPrefixes`.
