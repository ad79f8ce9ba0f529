# A takeover by graceful restart mixed two configs

**Found by** an independent tester, a model.

**How it showed.** One commit lowered the best feed's local preference and opened the export to an observer. After a crash
during its evaluation, the observer was announced 99,872 of that feed's 100,000 paths, which neither config sends it.

**Cause.** A recovery pins each prefix to the source in the cards' FIB and advertises that source's path when it is resent.
Nothing recorded which config had chosen the source. A commit during a recovery had the same fault.

**Fix.** The cards' directory holds the latest revision under which the whole FIB was selected. If the successor's revision
differs, or a commit arrives during the recovery, resent entries stay unresolved until the full selection. They forward, and
are neither advertised nor withdrawn. End-of-RIB follows that selection, which then awaits no neighbor that is itself
restarting, as in RFC 4724 section 4.1.

**Rejected, by reasoning.** Deferring in every recovery would delay all of them. Dropping the pins would still advertise the
demoted feed whenever it resends first.

**Cost.** Such a recovery advertises later (not measured). Each commit adds one directory batch.

**Tests.** `TestRecoveryAfterCommitDoesNotLeak` (black box), `TestDeferredRecoveryAdvertisesOnlyTheFullSelection` and
`TestDeferredEndOfRIBWaitsForEveryNeighborThatIsNotRestarting`. No test judges the UPDATEs of a commit during a recovery.
