# Link-local ports confused their interfaces

- **Found by:** an independent tester, a model.
- **Symptoms:** A commit that corrected the zone of a link-local address reset the port's IPv4 session, which its diff did not list. And a port stayed up without its `fe80::` address if another interface had the same one.
- **Causes:** A card took every change of a port's interface index for a re-created interface, and reopened all of the port's sockets. The check of an address ignored its zone.
- **Fix:** An index is compared only with an earlier one of the same interface name, and a link-local address counts only on the interface of its zone.
- **Cost:** None expected. Not measured.
- **Tests:** `router/TestZoneCommitKeepsIPv4Session`, `router/TestPortIsDownWithoutLinkLocalAddress`.
