# A very low bandwidth outlasted its rollback

**Found by** an independent tester, a model.

**Symptom.** After a commit of `total_bandwidth_mbps: 0.01` had rolled back, a neighbor waited a minute for its routes.

**Cause.** `rate.Limiter` computes the end of a wait when the wait starts, and `SetLimit` does not move it. A write of 128 KiB
that began under the low limit waited 105 s. `card_input_mbps` used the same code.

**Fix.** A changed limit replaces the token bucket and cancels the waits on the old one, which start again on the new one.
The new bucket takes over the remaining tokens, but no debt. An unchanged limit keeps its bucket.

**Failed attempt.** That fix alone missed two cases, which another tester, a model, found. A rollback that took a port out of an unchanged total
did not end its wait. A change of the paced ports now restarts the waits (`TestRollbackOfPortUnderTotalBandwidth`).
A port's own `bgp_bandwidth_mbps: 0.01` outlasted its rollback by over 20 s (`TestRollbackOfPortBandwidth`), because the kernel keeps the
departure time that it computed from the old `SO_MAX_PACING_RATE`. The kernel's rate is now at least one segment a second, which is 0.012 Mbit/s
on Ethernet and 0.5 Mbit/s on loopback. Below that, the processor keeps the average, and single writes leave faster.

**Cost.** A write that waits across a change is charged again, up to 128 KiB. The time was not measured.

**Tests.** `TestWaitFollowsAChangedLimit` (105 s instead of 1 s before), and the black-box `TestRollbackOfTotalBandwidth`.
