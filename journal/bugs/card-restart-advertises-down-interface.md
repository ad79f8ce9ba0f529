# A card's restart advertises a passive interface that is down

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** The restart of a card whose only interface was passive and had no carrier originated two LSPs.
  In 3 of 6 captured restarts the neighbor got the first, which lists the subnet, 2 to 4 ms before the second.
- **Cause:** `getISISConfig` takes a port that its card has yet to report for one that is up.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestCardRestartAdvertisesNoPassiveInterfaceWithoutCarrier`
