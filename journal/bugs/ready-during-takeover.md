# `ready` was true when nobody had checked the sessions

**Found by** independent testers, which were models. The case without nonstop routing came from the project's own records.

**Symptom.** In the first 50 ms of a takeover, an unforced switchover was accepted and reset every session. With `bgp.nonstop_routing: false`, `ready` stayed true with a session that would be reset.

**Cause.** A processor without started sessions had no objection, and that counted as consent. The API hid this in a second look, which raced with the first, and the switchover had no such look. The other case was a deliberate exception.

**Fix** (`a51b20b`). A processor objects unless it runs the sessions of the current epoch, and a check that spans a change of the epoch does not count. `ready` is exactly the absence of an objection. Without nonstop routing it also waits for the End-of-RIB to a neighbor without the N bit, which would delete its stale routes at a second restart.

**Cost.** The standby's own API never reports `ready`. A router with a session that nothing protects is never ready, so its `StandbyNotReady` alert fires. `switchover --wait` does not wait for such a session.

**Tests.** `TestElectedProcessorIsNotReadyBeforeItRoutes`, `TestSessionThatWouldBeResetClearsReady` and `TestSecondRestartLosesStaleRoutesWithoutTheNotificationBit` in `processor`; the black-box tests `TestSwitchoverRequestDuringTakeover`, `TestImmediateSwitchback` and `TestCrashWhenReady`.
