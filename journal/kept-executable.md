# A respawned process keeps the running release

**Problem.** The supervisor started each process from the installed path. Between the installation of a release with another fabric protocol and the restart of the
router, which may be days, a crashed process never returned. A model found it with `TestCardCrashAfterIncompatibleInstallation`.

**Invariant.** A process that the supervisor starts speaks the protocol of the one that it replaces.

| Option | Verdict |
| --- | --- |
| Always run the supervisor's own executable | It breaks the documented upgrade, which kills a processor to get the new one. And a supervisor that was itself replaced has the new release. |
| Copy the executable into the state directory | It fails on a full, read-only or `noexec` disk, and adds a write to each start. |
| Start the installed file, and fall back if the process does not join | A timeout would have to tell a slow start from a refusal, with the card's ports down meanwhile. |
| Keep each process's executable open, and ask a different installed file for its protocol (**chosen**, 18c1405) | An open file outlives its path. `version --json` runs only after an installation, so an ordinary respawn costs one `open` more. |

A new supervisor opens `/proc/PID/exe` of the processes that it adopts, and gives a process that is already dead the executable of a card.
Each process has its own file, because during an upgrade a processor may already need the new release for its config.

An incompatible standby used to start and stay unready. Now the old release returns, and the supervisor logs why.
With [ranges of protocols](protocol-version-ranges.md), `checkSuccessor` also compares the supervisor's own range, since two installations may pass without an upgrade.
