# Running under systemd

**Problem.** The unit had only been through `systemd-analyze verify`.

**Method.** A Debian 12 guest with systemd 252 under qemu installed the 0.1.0 package and peered with a second router over
a veth link, on port 179 with TCP MD5 and a TUN host port. It then went through a supervisor crash, the upgrade of the
runbook, a stop, a reboot and the removal of the package. Start, capabilities, adoption and the upgrade worked unchanged.

| Finding | Found by | Decision |
| --- | --- | --- |
| SIGHUP ends the supervisor, and systemd counts that as a clean exit. The router ran on without one. | The guest | `RestartForceExitStatus=SIGHUP` |
| `systemctl stop` between a supervisor's crash and its restart leaves the processes running. | The guest | The delay went from 1 s to 0.1 s. Any other `KillMode` would also stop the cards at a crash. |
| A mistake left in the config file, or a redacted password, kept the router down after a reboot, although it runs its committed config. | Reading | A router that has started before only logs the error. |
| A stopped router sent no NOTIFICATION, so a neighbor without BFD kept its routes for 120 s. | Reading | The supervisor sends the processors SIGUSR1, and they send a Hard Reset. SIGTERM must stay graceful for upgrades. |
| A standby that could not parse the committed config reported that it was ready. | Reading | It exits, and the supervisor starts the installed binary. |
| After both processors had been dead, sessions took 1.0 s to return. A card offered its held connections before the processor had registered the relay, and closed them 1 s after the refusal. | `show redundancy` | The processor accepts at any time, and waits for the request's epoch. |

**Log rotation.** The supervisor cannot rotate through a pipe, because the processes must outlive it. A `--log-file` flag
would stop a new supervisor from starting an older binary. A process therefore rotates its own log, with timberjack, if its
standard error is the `log` file of its directory, and moves that descriptor along so that a crash trace ends the current file.
