# Deleted IPv6 routes returned with a takeover

**Found by** an independent tester, a model. Release 0.4.0 does not have it.

**Symptom.** A dual-stack neighbor without the N bit lost its connection again before End-of-RIB, which deletes its stale routes. After the next switchover or crash its IPv6 routes were installed and advertised again.

**Cause.** The standby's copy of the disconnected neighbor began as soon as the connection had closed. The IPv4 sweep was still running, and the IPv6 one had not begun.

**Fix.** That copy waits until the end of the connection has taken effect in every family. Until then the standby has its earlier copy, and the cards' directory tells a successor of the sweep.

**Cost.** The copy starts later by the duration of the sweeps. That was not measured.

**Tests.** Black box: `TestSecondLossSurvivesCrash` and `TestSecondLossSurvivesSwitchover`.
