# A BFD failure without a processor did not end the restart

**Found by** an independent tester, a model.

**Symptom.** A link failed and returned while both processors were dead. The next processor kept forwarding to the
neighbor, which had ended the session, and traffic was lost for 15 s.

**Cause.** A processor finds a past failure by comparing a port's failure count with the previous report. A new processor
had no previous report.

**Fix.** The directory on the cards holds the count of the failures that have taken effect in each session. It is
published after those effects, and the successor compares the port's first report with it.

**Cost.** One directory batch for each failure; not measured.

**Tests.** `processor.TestFailureWithoutAProcessorEndsTheRestart`, `session.TestBFDFailureIsSavedOnlyAfterItsEffect`, and the
black-box test `TestBFDFailureWithoutProcessor`.
