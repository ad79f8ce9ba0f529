# A replaced processor answered commands

**Found by** a model that tested 00381d8b.

**Symptom.** For 1 s after the standby had replaced a processor that was cut off from the fabric, `clear bgp hard` succeeded without effect, and
`show redundancy` said `ready` without a standby.

**Cause.** The client asks both processors and takes the first that calls itself active. Only config requests confirmed the epoch.

**Fix.** The client's search sends a header, for which an active processor first gets a heartbeat round answered by a majority. Every command and the
endpoint find the active processor that way. A clear confirms the epoch without the header too.

| Option | Why not |
| --- | --- |
| Wait for both answers and take the higher epoch | A paused processor would delay every command. |
| A lease that the processor checks by itself | Cards can replace it after a silence far shorter than the heartbeat interval. |
| Confirm every request | Metrics and status of one process must stay readable while it is cut off. |

**Cost.** One heartbeat round for each command. A processor that lacks a majority now delays a command for up to 1 s, and then refuses it.

**Tests.** `TestClearAfterCutOffProcessorIsReplaced`, `TestReadyAfterCutOffProcessorIsReplaced`.
