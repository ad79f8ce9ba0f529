# Journal

Each file records one design decision: the problem, the options with their measurements, the wrong guesses and the choice.
An entry describes the commits that it names, and a later entry may replace its design. The [manual](../docs/) describes the current router.
[Bugs](bugs/README.md) have their own index.

Start with [nonstop-routing](nonstop-routing.md), [fib-stream](fib-stream.md) and [where-the-time-goes](where-the-time-goes.md).

## Recovery modes and the standby

- [nonstop-routing](nonstop-routing.md): What is replicated, and how a successor knows what to send
- [recovery-default](recovery-default.md): Nonstop routing against graceful restart alone, and why it is the default
- [recovery-mode](recovery-mode.md): Routing during a graceful restart, against the deferral of RFC 4724
- [standby-paths-in-both-modes](standby-paths-in-both-modes.md): Why the standby holds the paths without nonstop routing too
- [standby-copy](standby-copy.md): The format in which a new standby gets 60M paths
- [standby-feed](standby-feed.md): Why the active processor feeds the standby, and not the cards
- [neighbor-log](neighbor-log.md): One log of input and records for each neighbor
- [attribute-fingerprints](attribute-fingerprints.md): How a successor detects changed attributes
- [card-annotations](card-annotations.md): The 16 bits of each FIB entry for a successor without tables
- [promotion](promotion.md): How a standby's RIB finds what is installed and sent

## Cards and the FIB in a takeover

- [fib-stream](fib-stream.md): Keeping eight FIBs equal across a crash, with stale marks and deadlines
- [late-card](late-card.md): A card that answers late joins the takeover afterwards
- [late-card-watermark](late-card-watermark.md): That card's connections continue from their own watermarks
- [late-card-frozen-prefixes](late-card-frozen-prefixes.md): Prefixes that depend on its unread input are frozen
- [late-withdrawals](late-withdrawals.md): Withdrawing within 2 s of a deadline that falls into a takeover

## Elections and failure detection

- [state-based-consensus](state-based-consensus.md): One protocol for epochs, leases and the config
- [failure-detection](failure-detection.md): An exit notice against closed connections and fast heartbeats
- [takeover-latency](takeover-latency.md): From SIGKILL to a won epoch in 3 ms
- [silent-failures](silent-failures.md): Detecting a processor that stops without closing a socket
- [heartbeats-under-load](heartbeats-under-load.md): Heartbeats that a saturated machine does not delay
- [health-is-progress](health-is-progress.md): Telling a stuck process from a slow one
- [starved-processor-yields](starved-processor-yields.md): Replacing a processor that gets no CPU time
- [fabric-probes](fabric-probes.md): Probing the packet path between cards
- [separate-machines](separate-machines.md): Processors on their own machines: disks, credentials and stops

## BGP sessions

- [relay](relay.md): Copying a neighbor's bytes through its card
- [connection-collisions](connection-collisions.md): Both ends dial after a crash
- [how-a-connection-ended](how-a-connection-ended.md): The card remembers a Hard Reset and End-of-RIB
- [anchors](anchors.md): Which card owns a loopback session, and how it moves
- [first-as-check](first-as-check.md): Why `enforce_first_as` is on by default
- [next-hop-on-link](next-hop-on-link.md): Rejecting an external next hop on another link

## The RIB: import and export

- [rib-layout](rib-layout.md): The tables' layout, and the first round of tuning
- [rib-packages](rib-packages.md): Which parts of the RIB have packages of their own, and one name for each kind of waiting
- [compact-attribute-sets](compact-attribute-sets.md): Fitting two loaded processors in 2 GiB
- [import-parallelism](import-parallelism.md): Dividing the import by neighbor or by prefix
- [import-cache-misses](import-cache-misses.md): What the import's cache misses and instructions cost
- [import-scheduler](import-scheduler.md): One scheduler for imports, and one decision order
- [import-limits](import-limits.md): Which neighbor is reset at a shared limit, and how memory returns
- [export-priority](export-priority.md): Urgent changes overtake a table transfer
- [shared-exports](shared-exports.md): Keeping an update group's encoding shared
- [reexport](reexport.md): Route changes overtake the re-export after a commit
- [what-a-neighbor-holds](what-a-neighbor-holds.md): Knowing which withdrawals a neighbor needs

## Config and policy

- [yaml-binding](yaml-binding.md): Errors with a file, line and field
- [strict-configs](strict-configs.md): Refusing new configs without breaking committed ones
- [long-lists](long-lists.md): Committing 500,000 prefix ranges in about a second
- [one-revision](one-revision.md): Fast policies, so that routing follows only the current config
- [policy-cost-limit](policy-cost-limit.md): Why a policy may cost 128 units
- [attribute-validation-and-policy](attribute-validation-and-policy.md): AS-path patterns and prefix lists at ten million attribute sets
- [neighbor-policy](neighbor-policy.md): Roles, `local_as` and default routes as parts of the compiled policy
- [rpki](rpki.md): RPKI records that survive a takeover

## Forwarding

- [fib-layout](fib-layout.md): A pointer-free tree bitmap against a library
- [fast-path](fast-path.md): Forwarding and BFD on a thread outside the Go scheduler
- [real-time-placement](real-time-placement.md): Pinning the real-time threads
- [forwarding](forwarding.md): The packet rate against a bare UDP relay
- [ethernet](ethernet.md): Packet sockets forward, and the kernel resolves neighbors
- [card-scheduling](card-scheduling.md): The cards' scheduling before the fast path

## Links, BFD and IS-IS

- [bfd-engine](bfd-engine.md): One timer for all sessions, and a socket for each
- [bfd-second-address](bfd-second-address.md): Accepting packets from an unconfigured address
- [echo](echo.md): Testing a link whose neighbor has stopped BFD
- [unstable-links](unstable-links.md): Hold-downs, and what a BFD failure does to a session
- [planned-stop](planned-stop.md): What BFD signals when a router is stopped
- [isis](isis.md): A takeover that changes no adjacency and no LSP
- [isis-restart](isis-restart.md): A router that returns without a FIB
- [recursive-next-hops](recursive-next-hops.md): Rerouting a million prefixes without rewriting them
- [dynamic-next-hops](dynamic-next-hops.md): Route servers' clients and multipath sets

## Operations and upgrades

- [api-connections](api-connections.md): Protecting the token, and evicting idle connections
- [management-endpoint](management-endpoint.md): Why the supervisor serves the one endpoint
- [management-queries](management-queries.md): Summaries and dumps over 60M paths
- [bmp](bmp.md): Monitoring stations without a queue
- [drain](drain.md): Why a drain is a key of the config
- [manual-tests](manual-tests.md): Running the tutorial and the runbooks as printed, and what that found
- [daily-jobs](daily-jobs.md): The cost of RPKI and BMP in a takeover, and a tested runbook
- [crash-reports](crash-reports.md): Capturing and storing the stack of a crash
- [running-under-systemd](running-under-systemd.md): What a real systemd showed
- [kept-executable](kept-executable.md): A respawned process keeps the running release
- [protocol-version-ranges](protocol-version-ranges.md): Two releases in one router
- [card-handover](card-handover.md): Replacing a card's process without loss
- [whole-router-upgrade](whole-router-upgrade.md): Upgrading every process with one command
- [fleet-rollouts](fleet-rollouts.md): Changing 400 routers without a controller

## Time and CPU cost

- [missed-targets](missed-targets.md): Each missed target, with its roofline and the designs that were tried
- [where-the-time-goes](where-the-time-goes.md): The phases of a recovery and of a route change, against their limits
- [cost-of-the-first-fixes](cost-of-the-first-fixes.md): The main benchmarks before and after the first fixes that followed 00381d8b
- [takeover-chain](takeover-chain.md): Two attempts to shorten a takeover
- [nonstop-performance](nonstop-performance.md): The first tuning of nonstop routing
- [takeover-prefault](takeover-prefault.md): Faulting in the tables' memory at a takeover
- [cold-start](cold-start.md): Why a loaded standby doubled the cold start
- [cost-of-a-change](cost-of-a-change.md): CPU time at 20,000 changes a second
- [cost-at-low-rates](cost-at-low-rates.md): CPU time at low rates and while idle
- [hour-of-churn](hour-of-churn.md): Memory over an hour, and how real churn differs

## Overload

- [id-pools](id-pools.md): Every bounded pool of IDs, and what happens at its limit
- [burst-pacing](burst-pacing.md): Exporting less often when CPU time is short
- [recovery-priority](recovery-priority.md): The nice value of a recovering processor
- [two-core-convergence](two-core-convergence.md): Converging within 5 s on two cores
- [mass-link-failure](mass-link-failure.md): Thirty links that fail at once, on one core
- [slow-core](slow-core.md): The same failure on a fraction of a core
- [takeover-wave](takeover-wave.md): Twelve takeovers on three CPUs

## Fleets

- [fleet-density](fleet-density.md): What limits the routers on one machine
- [fleet-cold-start](fleet-cold-start.md): The order in which a dense fleet starts
- [fleet-on-one-machine](fleet-on-one-machine.md): The fleet's fault schedule on 80 routers
- [fleet-of-400](fleet-of-400.md): Every run of 400 routers, and the stalls of their machines
- [backbone-of-120](backbone-of-120.md): How many backbone routers fit on one machine
- [reflected-copies](reflected-copies.md): Why external neighbors do not see a reflector fail
- [expiry-priority](expiry-priority.md): The rank of a helper whose withdrawals are due

## The lab and the benchmarks

- [lab-processes](lab-processes.md): Starting and ending thousands of processes without root
- [stuck-process-faults](stuck-process-faults.md): Injecting blocked logs, hung disks and slow links
- [workload-calibration](workload-calibration.md): Generated routes against public dumps
- [mrt-reader](mrt-reader.md): Reading real dumps, with their quirks
- [emulator-cost](emulator-cost.md): Keeping the emulated neighbors off the critical path
- [probe-gaps](probe-gaps.md): Measuring a gap of 50 ms on a busy machine
- [timing-a-recovery](timing-a-recovery.md): Timing a recovery from outside the router
- [checker-oracle](checker-oracle.md): Judging a network under churn
- [stricter-checker](stricter-checker.md): Judging nonstop routing without trusting the router's reports
- [lab-backbone](lab-backbone.md): Judging IS-IS and iBGP between loopbacks
- [backbone-demo](backbone-demo.md): A backbone in one command, without root
- [random-faults](random-faults.md): 1,000 random faults on 12 routers
- [visible-failures](visible-failures.md): Counting the failures that a neighbor notices

## Simulation, audits and CI

- [fault-simulation](fault-simulation.md): Seeded simulation of the election and restart machines
- [nonstop-model](nonstop-model.md): An exhaustive model and a simulation of nonstop routing
- [simulator](simulator.md): The whole router in virtual time
- [simulator-mutations](simulator-mutations.md): Which of 20 undone fixes the simulator notices
- [fresh-seeds](fresh-seeds.md): What new ranges of seeds found
- [independent-audit](independent-audit.md): Runs and reviews by models that wrote none of the router
- [known-faults](known-faults.md): Showing that the tests of the faults of 0.3.0 can fail
- [weakened-checks](weakened-checks.md): Verdicts on checks that came to excuse more
- [stalls-in-scenarios](stalls-in-scenarios.md): Judging a scenario in which the hypervisor stopped a CPU
- [ci-packing](ci-packing.md): Which of CI's jobs share CPUs
- [backbone-tests-as-jobs](backbone-tests-as-jobs.md): Expected failures for the backbone tests, and CI without cgo
- [long-stage](long-stage.md): The long stage for release 0.6.0, and why further paths no longer wait
- [separate-causes](separate-causes.md): Small bugs of 0.5.0, each with its cause and fix
- [open-leads](open-leads.md): Suspected bugs, with and without a verdict

## Earlier releases

- [baseline](baseline.md): The first run at full scale
- [worse-runs-of-the-first-release](worse-runs-of-the-first-release.md): The runs of 0.1.0 that led to the fast path
- [figures-of-release-0.6.0](figures-of-release-0.6.0.md): Every run behind the current figures
- [figures-at-274bef61](figures-at-274bef61.md): Earlier runs, beside release 0.5.0, the baseline and BIRD
- [figures-of-release-0.3.0](figures-of-release-0.3.0.md): All figures of the last release without nonstop routing
- [core-redesign-size](core-redesign-size.md): What the core of 0.4.0 removed and added
- [size-of-release-0.6.0](size-of-release-0.6.0.md): The lines, timers and flags of 0.6.0
- [parity-with-release-0.3.0](parity-with-release-0.3.0.md): Where 0.4.0 was slower than 0.3.0
