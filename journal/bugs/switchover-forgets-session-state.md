# A switchover forgot the state of sessions

**Found by** independent testers, which are models.

**Symptom.** A switchover reset a trial session and ended the idle time after maximum-prefix. A new standby also protected
no session that had sent half an UPDATE.

**Cause.** The timers of the link and of errors lived only in the active processor. And a card began to retain input at
the end of what it had read, while the standby starts at the last whole message.

**Fix.** The directory on the cards holds `fib.SessionState`: the link's timers, the idle time and its backoff, and whether
the router itself ended the last connection. The session checkpoint would not do, since it may be arbitrarily old. Only the
time of the next dial is left out, because a successor dials at once. A trial session that restarts gracefully may reconnect
while its port is held down. A card always keeps the last 64 KiB of a connection's input.

**Cost.** A directory batch for each change of a link's state, and about 128 KiB and one more copy of at most 64 KiB for each
read on each connection of a card. Not measured.

**Tests.** `session.TestIdleTimeSurvivesATakeover`, `session.TestTrialSessionSurvivesATakeover`,
`session.TestGracefulClearSurvivesATakeover`, `relay.TestRetentionCanStartAtAnIncompleteMessage`, and the black-box tests
`TestSwitchoverKeepsTrialSession`, `TestMaximumPrefixIdleTimeSurvivesSwitchover` and `TestPartialUpdateDoesNotBlockProtection`.
