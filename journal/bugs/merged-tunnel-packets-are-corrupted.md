# Merged packets of an IPv6 tunnel with an extension header left corrupted

**Found by** a model that tested 3eb33345.

**Symptom.** With receive offload (GRO), TCP packets in an IPv6 tunnel with a Destination Options header, the default of Linux's `ip6tnl`, were forwarded with a wrong
inner length and TCP checksum. No drop was counted.

**Cause.** `PlanSegments` recognized a tunnel by a list of values of the first Next Header field, and took any other packet for plain TCP.

**Fix.** It skips the extension headers. A packet is plain only if its transport header follows them and has the expected protocol. Any other must
have an inner IP header in front of the transport header, or is dropped and counted. So an unknown layout can no longer pass for a known one.

**Open.** The checksum of a plain segment covers the header's destination, also behind a Routing header with segments left. A virtual device's sender that
offloads such packets has used the final destination. That was read, not run.

**Cost.** One more test of the protocol for each merged frame, which was not timed.

**Tests.** `TestSegmentsBehindExtensionHeadersDifferOnlyByThose`. Backbone: `TestMergedTunnelPacketsWithExtensionHeaderArriveIntact`.
