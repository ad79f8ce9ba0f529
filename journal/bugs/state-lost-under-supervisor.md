# A running supervisor mishandled lost and read-only state

- **Found by:** an independent tester, a model.
- **Symptoms:**
  1. When every disk was wiped while the supervisor ran, the new history began with the config of the very first start, which the router then announced.
  2. A process whose directory was deleted never got its `pid` file back, which every runbook reads. After the loss of the whole state directory, no command found the router, and no new supervisor could adopt it.
  3. A process whose disk was read-only or full, and lacked a current startup file, never started.
- **Causes:** The supervisor read the config file, and wrote its own files, only at its start. A process locked its `pid` file once. The startup files reached a process only through its disk.
- **Fix:** A new history always begins with the config file as it is then, and no process starts while that is invalid. Deleted `pid` files and the supervisor's files are written again within 2 s. Files that cannot be written go to the process's standard input.
- **A missed case,** found by another tester, a model: If all processes died together, the first restart preceded the last exit, and the old history continued. A restart now waits 1 s while no disk has a vote (`router/TestNewHistoryWithoutHolds`). That wait at first ignored a shutdown, and started a process after it, which failed the cleanup of a unit test.
- **A wrong test:** `TestRestoreUnderTheSameSupervisor` required the first start's config. It now requires the file's, which differs from both that and the backup.
- **Cost:** Each process checks one file every 2 s. Not measured.
- **Tests:** `router/TestNewHistoryUnderRunningSupervisor`, `router/TestPIDFileOfRemovedDirectory`, `router/TestAdoptionAfterLossOfStateDirectory`, `router/TestNewHistoryWithReadOnlyStandbyDisk`.
