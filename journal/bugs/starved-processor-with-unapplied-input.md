# A starved processor with unapplied input is never replaced

**Found by** a model that tested 00381d8b. It is the probable cause of a CI failure of `record/TestStarvedRecoveryLeavesNoWithdrawnRoute`, which had 100,000 withdrawn routes
on a card 5 s after the deadline.

**Symptom.** A processor lost its CPU just before a neighbor withdrew its table. In about a quarter of the runs the standby never replaced it, and the routes stayed.

**Cause.** A card took only that input for work which had arrived over 250 ms after the processor's last echo. But an echo shows only that the processor has read a heartbeat.
Input from before it can be in a socket, in the import or in the selection. Also, one echo in a rare time slice interrupted the reports of all cards, and that cancelled a preemption at once.

**Fix.** Input and port changes are work until the processor has been punctual and not busy for 2 s after them (`Machine.GetIdleTime`). A processor with CPU time to spare has no backlog.
A preemption outlasts the reports by 1 s, and a card that objects to a takeover does so through such a pause. No message has changed.

| Option | Result |
| --- | --- |
| Count from the last echo | Not built. It still misses a backlog, and input that two lucky echoes follow. |
| The processor acknowledges applied input | Not built. It is exact, but needs a barrier through import, selection and programming after each burst, and a new control message, which an old card would pass to the neighbor. |
| Keep the reports through a pause | Rejected by reading. They would outlast the standby's probe, so the end of each shortage of the whole machine would cause a switchover. |
| Count until the processor has been idle (chosen) | `TestStarvedProcessorWithUnappliedInputYields` failed 8 of 34 runs before, and 0 of 34 beside them. The routes were gone after 2.0 to 2.4 s. |

**Cost.** A processor that is starved within about 2.5 s of its last input is replaced, even if it had applied that input. `TestStarvedProcessorWithTLS` and `TestLongStarvationKeepsEpoch`
require that an idle one stays, and starved it directly after the table transfer. They now wait 5 s first, and assert the same.

**What remains.** Work that no card sees, such as the pass of a commit on a quiet router, does not count.

**Tests.** That black-box test, `consensus.TestOnlyAPunctualProcessorThatIsNotBusyFinishesItsWork` and `TestSimulatedPreemptionOutlastsTheReports`.
The simulator's cards never reported starvation. They now do, and its event `starve-active` holds back the reads of the active processor up to 1 s after a neighbor's message.
With that as half of all events, the old rule failed 20 of 63 seeds, and the new one 0 of 800.

**What the simulator then found.** In one of 5,000 seeds a neighbor without graceful restart closed its connection just before the starvation, and no preemption came within 3.5 s.
By reading, the card objected for the sake of that connection, which the processor could no longer end. A closed one now causes no objection (`relay.TestClosedConnectionDependsOnNoProcessor`).
Three other seeds were errors of the new check: a pause of the neighbor had held back its message.
