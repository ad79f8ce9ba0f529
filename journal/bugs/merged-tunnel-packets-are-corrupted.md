# Merged packets of an IPv6 tunnel with an extension header leave corrupted

- **Found by:** a model that tested commit 3eb33345.
- **Symptom:** With receive offload (GRO), TCP packets in an IPv6 tunnel with a Destination Options header, the default of Linux's `ip6tnl`, are forwarded with a wrong
  inner length and TCP checksum. No drop is counted. SRv6 has the same layout, but was not run.
- **Cause:** `Packet.PlanSegments` recognizes a tunnel only by the first Next Header field. It takes any other packet for plain TCP.
- **Fix:** None. The bug is open.
- **Tests:** `backbone/TestMergedTunnelPacketsWithExtensionHeaderArriveIntact`
