# A slow commit closed a session without a Hard Reset

**Found by** an independent tester, a model.

**Symptom.** A commit changed one neighbor's transport and took over 1 s. That neighbor got a bare close, and retained the routes.

**Cause.** A card closes a connection 1 s after its settings have changed, and relied on the processor for the Cease.

**Fix.** The card sends the Cease itself, as a Hard Reset where negotiated.

**Cost.** Not measured.

**Test.** `relay.TestCardSendsTheHardResetOfAConfigChangeIfTheProcessorIsLate`.
