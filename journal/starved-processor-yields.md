# A starved processor yields to a standby that has CPU time

**Problem.** A processor without CPU time repeated its heartbeats and kept its epoch beside an idle standby. Deadlines passed without stale marks,
[withdrawals stayed unread](bugs/starved-recovery-keeps-withdrawn-routes.md), and [a short cut took a card out of service](bugs/short-cut-of-starved-process.md).
Each had been treated with a timeout of its own. A switchover must still not follow from a shortage of the whole machine, where it only adds work.

**Decision** (`6cc9a47`). The cards report that the processor reads their messages late, and whether they have work for it. The standby then measures its own CPU time,
and asks the voters to become unbound. The usual election follows, so safety rests on nothing new. No step reads another process's `/proc`, so the processors may be on different machines.

| Question | Options | Choice |
| --- | --- | --- |
| Who decides? | The starved processor resigns, or its heartbeat thread falls silent. Or the others decide. | The others. A resignation needs CPU time, and one message in a rare time slice would undo the silence. |
| Does the standby have CPU time? | Its heartbeats are punctual. Or it gets a fifth of a CPU when it tries for 1.5 s. | The probe. By reasoning, an idle standby is punctual on a saturated machine where the busy processor is not, and the two would take turns. |
| Is an idle processor replaced? | Always, or only with work | Only with work: input other than a KEEPALIVE, a port change, a card without its FIB stream, or a running deadline. Without nonstop routing a switchover costs every session. |
| Is a takeover that resets sessions worth it? | At once, never, or later | After the 10 s for which an election already waits for a starved standby. |

The probe's 1.5 s also outlast the cards' reports after a shortage. Otherwise the end of every shortage would be a race.

**The first version was unreliable** (repaired in `5449d31`). In `TestShortCutOfStarvedProcessorWithChurn` the card leaves service 3 s after its heartbeat timeout, so the replacement must precede that.

| Version | Replacement after that timeout |
| --- | --- |
| Starved means that the processor sends late. The probe needs 56% of a CPU, and starts again when the reports pause. | 0.9 to 2.4 s in 6 runs, and a failure elsewhere |
| The probe outlasts a pause of the reports. | 0.8 to 2.1 s in 9 runs, and 7.8 s in one. Gaps of 0.4 to 0.7 s had passed as punctual, while the processor read nothing for seconds. |
| Starved means that it echoes the cards' messages late. | None in 26 of 30 shortened runs. The machine was busy by then, and the standby got about 45% of a CPU. |
| The probe needs 20%, and a processor that reports the use of 5% is not starved. | 0.6 to 1.1 s in 20 shortened runs, on the same busy machine |

The 5% replace the high threshold as the protection of a processor that is late because it has too much work.

**A bug on the way.** `TestLongStarvationKeepsEpoch` then failed twice, and we blamed the new rule. The log showed a resignation for a hung disk: the 3 s of a disk access were
wall time, and the starved thread did not get to return from it. They are running time since `9f5eb6d`.

**What stays.** The timeouts that leave out starved time are still needed for a starved card, a router without a standby, and a saturated machine.

**Limits.** A processor that gets 5% of a CPU, or enough to read its heartbeats in time, is not replaced. Work from before it was late [counts too](bugs/starved-processor-with-unapplied-input.md), but at first did not.

**Tests.** `record/TestStarvedProcessorYields`, `TestStarvedStandbyReplacesNoProcessor`, `TestStarvedProcessorDelaysNoExpiry`, `TestStarvedRecoveryLeavesNoWithdrawnRoute`,
`TestShortCutOfStarvedProcessorWithChurn`, and `consensus.TestSimulatedPreemption*` and `TestSimulatedChassisWithPreemptions`.
