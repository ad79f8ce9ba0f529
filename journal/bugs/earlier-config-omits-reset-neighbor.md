# A failover during an evaluation ignored a neighbor that the commit had reset

**Found by** an independent tester, a model, as a regression of `25e7b9e`.

**Symptom.** A costly commit also reset the backup feed, which resent its table. When the best feed withdrew, its prefixes left the FIB and were withdrawn.

**Cause.** An earlier config omits the neighbors and ports that a later commit has added, reset or changed, so selection under it saw no path.

**Fix.** A prefix that has a path from such a neighbor is selected only under the current config.

**Cost.** Its changes wait for its evaluation. That was not measured.

**Tests.** `rib.TestPathOfResetNeighborReplacesLostRouteDuringCommit`. Black box: `TestFailoverToResetNeighborInCommit` and `TestFailoverToReenabledPortInCommit`.
