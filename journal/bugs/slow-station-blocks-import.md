# A slow BMP station stopped BGP imports

**Found by** a model that tested 00381d8b.

**Symptom.** After a leak of 3.9M prefixes was withdrawn, a transit's UPDATEs waited for a station that read 50 kB/s. After three smaller leaks
with a pause of the station, imports stopped for good, while every session looked healthy.

**Cause.** A monitor needs a prefix's ID until it has reported the withdrawal. Reclamation put such IDs back into the list of unused ones, and
its next statement removed them again, so they leaked. The limit of the table counted them as live, and import waited for their release.

**Fix.** Monitors are one more holder in the set of referenced prefixes, which stays listed. Once the table exceeds its limit they may hold 1/32
of it, half of the garbage allowance, and those above an equal share are revoked. The station then gets Peer Down, Peer Up and that
neighbor's routes. The revocation precedes the point at which import would wait.

**Options.** Keeping the withdrawn prefixes by value frees the IDs, but lets a station hold unbounded memory. Closing the station's
connection would resend every neighbor for the leak of one.

**A wrong first version** copied each monitor's backlog at every reclamation, under exclusive access. It now starts from the smallest of the three sets that it intersects.

**Cost.** None for import. A station that is far behind in a full table gets one neighbor's routes twice.

**Tests.** `TestPrefixIDsAreFreedAfterAMonitorHasReportedTheirWithdrawal`, `TestStalledMonitorDelaysNoImport` and
`TestPeerStartsAgainWhenTheTableNeedsItsUnreportedWithdrawals`. Black box: `TestSlowStationBlocksImport` and `TestWithdrawnPrefixesBlockImportWithStation`.
