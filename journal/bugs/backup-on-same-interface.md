# A backup port can be on the interface of the best path

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** Two members of an exchange and a transit had a path. The second member was the backup, so the loss of the exchange's carrier dropped the traffic
  until a processor had selected the transit.
- **Cause:** `applyDecision` in package `rib` excludes only the best path's port, and each peer of an interface is a port of its own.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestBackupAvoidsTheInterfaceOfTheBestPath`
