# A new config history ran the config of the first start

- **Found by** an independent tester, a model.
- **Symptom.** After the runbook for a new history, a typo in the config file made the router announce the routes of its very first config. Correcting the file changed nothing.
- **Cause.** The supervisor tolerated an invalid file whenever the router had started before, assuming a committed config. There was none, so each processor made revision 1 from its own old copy of `startup-config.yaml`. A file with other chassis settings took the same path, and so did the loss of every process's disk.
- **Fix.** The supervisor reads the votes, and so knows when a history begins. It then takes the config file, or refuses to start and changes nothing.
- **Cost.** Not measured.
- **Tests.** `TestNewHistoryWithInvalidFile` in `test/blackbox/router`, and `lost_processor_disks.txtar` in `test/commands`.
