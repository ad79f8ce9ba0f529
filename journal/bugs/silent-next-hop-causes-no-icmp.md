# A next hop that does not answer ARP causes no ICMP error

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** The packets of a static route to such a next hop were dropped as `port_down` without Host Unreachable, while `show ports` said `up`.
- **Cause:** Only `transmitUnresolved`, which serves the hosts without a port, queues that error.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestSilentNextHopCausesUnreachable`
