# Hosts lose their gateway when a commit moves its interface

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** After a commit had moved an interface to another device on the same switch, a host kept sending to the old MAC address, and its packets were lost.
- **Cause:** The card sends no gratuitous ARP for an address that it adds.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestHostsFollowAMovedInterface`
