# A Hard Reset that no processor read was lost

**Found by** an independent tester, a model.

**Symptom.** A neighbor sent a Hard Reset and closed while the processor was stopped, or both were dead. The next
processor kept its routes for the grace period.

**Cause.** The card discarded the input with the connection, and the directory still listed the session as up.

**Fix.** When the card discards a connection that the neighbor has closed, it looks at the last message. It records the end
of the session after a NOTIFICATION that deletes routes, or if the neighbor cannot restart gracefully. A successor asks for
that record for each session that it does not continue. A close that is still in the neighbor's send queue is not seen.

The first version passed the tester's case once and then failed it: the successor could ask before the card had discarded
the connection. The request now discards it.

**Cost.** One fabric request for each restarted session, beside its reconnection; not measured.

**Tests.** `relay.TestCardReportsAnEndOfTheSessionThatItDiscards`, `session.TestSuccessorAppliesAnEndThatNoProcessorHasRead`,
and the black-box tests `TestHardResetWithoutProcessor` and `TestHardResetDuringPause`.

**A failed attempt.** `e5c37c9` searched only closed connections for the Hard Reset, and omitted the input that the card
had read ahead. A second tester, a model, showed the first and suspected the second. Both are now searched. Test, of the
first only: `TestUnreadHardResetOnOpenConnection`.
