# A starved processor yields to a standby that has CPU time

**Problem.** A processor without CPU time repeated its heartbeats and kept its epoch beside an idle standby. Deadlines passed without stale marks,
[withdrawals stayed unread](bug-starved-recovery-keeps-withdrawn-routes.md), and [a short cut took a card out of service](bug-short-cut-of-starved-process.md).
Each had been treated with a timeout of its own. A switchover must still not follow from a shortage of the whole machine, where it only adds work.

**Decision** (`6cc9a47`). The cards report that the processor's messages are late, and whether they have work for it. The standby then measures its own CPU time,
and asks the voters to become unbound. The usual election follows, so safety rests on nothing new. No step reads another process's `/proc`, so the processors may be on different machines.

| Question | Options | Choice |
| --- | --- | --- |
| Who decides? | The starved processor resigns, or its heartbeat thread falls silent. Or the others decide. | The others. A resignation needs CPU time, and one message in a rare time slice would undo the silence. |
| Does the standby have CPU time? | Its heartbeats are punctual. Or it uses 20 ms of CPU time in each of 16 cycles of 100 ms, and is at most 250 ms late in all. | The probe. By reasoning, an idle standby is punctual on a saturated machine where the busy processor is not, and the two would take turns. |
| Is an idle processor replaced? | Always, or only with work | Only with work: input other than a KEEPALIVE, a port change, a card without its FIB stream, or a running deadline. Without nonstop routing a switchover costs every session. |
| Is a takeover that resets sessions worth it? | At once, never, or later | After the 10 s for which an election already waits for a starved standby. |

The probe's 1.6 s also outlast the cards' reports, which end about 1.1 s after a shortage. Otherwise the end of every shortage would be a race.

**A bug on the way.** `TestLongStarvationKeepsEpoch` then failed twice, and we blamed the new rule. The log showed a resignation for a hung disk: the 3 s of a disk access were
wall time, and the starved thread did not get to return from it. They are running time since `9f5eb6d`.

**What stays.** The timeouts that leave out starved time are still needed for a starved card, a router without a standby, and a saturated machine.

**Limits.** A processor that gets just enough CPU time for punctual heartbeats is not replaced. Nor is one whose only work arrived before its first late message.

**Tests.** `record/TestStarvedProcessorYields`, `TestStarvedStandbyReplacesNoProcessor`, `TestStarvedProcessorDelaysNoExpiry`, `TestStarvedRecoveryLeavesNoWithdrawnRoute`,
`TestShortCutOfStarvedProcessorWithChurn`, and `consensus.TestSimulatedPreemption*` and `TestSimulatedChassisWithPreemptions`.
