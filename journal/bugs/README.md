# Bugs

Each file records one bug or a few related ones: how they were found, their cause, and the fix if there is one.
The [README](../../README.md) lists the known issues, and [open-leads](../open-leads.md) the suspected bugs.
Design decisions have [their own index](../README.md).

## The standby and continued sessions

- [An aborted replay advertised withdrawn routes](aborted-replay-reveals-routes.md)
- [A takeover missed a change of attributes with an equal CRC-32C](attribute-fingerprint-collision.md)
- [A broken fabric connection ended a session](broken-relay-ends-session.md)
- [Socket buffers let a card's input log overflow while the router was ready](buffered-input-overflows-log.md)
- [A burst of a neighbor without End-of-RIB counted as its table transfer](burst-counts-as-table-transfer.md)
- [A quiet session stayed unprotected after a delayed handshake](delayed-handshake-stays-unprotected.md)
- [A card's fence was read as the neighbor's close](fence-read-as-close.md)
- [A second takeover never sent a frozen route to a neighbor](frozen-route-never-sent.md)
- [A session that had just reconnected was reset beside a late card](late-card-resets-a-new-session.md)
- [Beside a late card, a withdrawn path returned and another withdrawal waited](late-card-returns-a-withdrawn-path.md)
- [A kill from outside could be blamed on an UPDATE](outside-kill-blamed-on-update.md)
- [A standby that paused during its copy got a healthy neighbor reset](paused-copy-resets-neighbor.md)
- [A quiet session stayed unprotected after its trial](quiet-trial-stays-unprotected.md)
- [`ready` stayed true after the cards' journals had overflowed](ready-after-journal-overflow.md)
- [`ready` was true when nobody had checked the sessions](ready-during-takeover.md)
- [A successor crashed if a session had an event at its start](session-starts-before-topology.md)
- [A switchover forgot the state of sessions](switchover-forgets-session-state.md)
- [Each takeover restarts the hold timer](takeover-restarts-hold-timer.md)

## Routes and the FIB in a recovery

- [One absent neighbor moved the prefixes of other transfers](absent-neighbor-moves-other-transfers.md)
- [A crash in a burst deleted a restarting neighbor's unchanged backup paths](adoption-deletes-backup-paths.md)
- [End-of-RIB deleted routes whose installed path had got worse](changed-path-keeps-its-pin.md)
- [A prefix stayed advertised after it had left the FIB](held-withdrawal-black-hole.md)
- [A late takeover moved unchanged prefixes to worse paths](late-takeover-moves-prefixes.md)
- [One change on a connection that the standby missed deleted every backup path](missed-connection-deletes-paths.md)
- [A prefix stayed on an absent neighbor's backup port despite a live path](prefix-pinned-to-awaited-backup.md)
- [A recovery withheld or withdrew an originated default route](recovery-withholds-originated-default.md)
- [A route that is first resent with `no-export` stays until End-of-RIB](route-first-resent-with-no-export.md)
- [A second crash withdrew prefixes whose third path was yet to come](second-crash-ends-the-hold.md)
- [A second takeover deleted the backup paths of a completely resent family](second-takeover-drops-resent-family.md)
- [One changed route in 16,384 was taken for unchanged](short-fingerprint-hides-a-change.md)
- [A slow read-back took advertised routes out of the FIB](slow-read-back.md)
- [A takeover froze the prefixes of a restarting neighbor](takeover-freezes-restarting-neighbor.md)
- [Unsent withdrawals waited for End-of-RIB after the loss of both processors](unsent-withdrawals-beyond-the-log.md)
- [A recovery kept the backup port of a neighbor that had withdrawn the prefix](withdrawn-backup-in-recovery.md)

## Deadlines and sweeps

- [A takeover around a neighbor's deadline deleted the routes that it had resent](adopted-deadline-deletes-resent-routes.md)
- [A resumed card that read its backlog first kept a late deadline](backlog-hides-card-pause.md)
- [Deleted IPv6 routes returned with a takeover](closed-copy-precedes-sweep.md)
- [A takeover moves routes back to a reflector whose routes are about to expire](copy-lacks-imminent-expiry.md)
- [A crash between the two sweeps of a second loss kept the IPv6 routes](crash-between-sweeps.md)
- [A neighbor that closed during a slow takeover got a late deadline](deadline-after-slow-takeover.md)
- [A deadline that started during a card's pause was late on that card](deadline-starts-during-card-pause.md)
- [An expired path stayed a backup port during a recovery](expired-backup-in-recovery.md)
- [A neighbor whose deadline the cards had enforced was awaited for another grace period](expired-neighbor-awaited.md)
- [A card's expiry ignored backup ports](expiry-ignores-backup-ports.md)
- [A helper's crash at a deadline withdrew prefixes that had a replacement](expiry-withdraws-replaceable-prefixes.md)
- [IPv6 routes were swept while their neighbor was still sending IPv4](idle-sweep-during-other-family.md)
- [A late replacement started the neighbors' restart timers late](late-close-by-replacement.md)
- [Stale routes outlived their deadline under a starved processor](late-expiry-on-cards.md)
- [A paused card moved the deadline and brought expired routes back](paused-card-moves-deadline.md)
- [The FIB entries of a removed neighbor never expired](removed-source-never-expires.md)
- [A card whose pause outlasted a neighbor's whole restart kept its routes](restart-within-card-pause.md)
- [A grace period started late if the neighbor's card died in a slow takeover](restarted-card-delays-deadline.md)
- [A restarted card lacked the list of expired prefixes](restored-card-lacks-expiry-log.md)
- [A returning card kept the deadline of its own cut](returning-card-keeps-deadline.md)
- [A second crash dropped the recovery deadline of a neighbor that had left again](second-crash-drops-recovery-deadline.md)
- [A slow standby makes a neighbor miss its graceful restart](slow-standby-expires-restart.md)
- [Routes that had ended at a recovery deadline returned with the next takeover](swept-routes-return.md)
- [The loss of a processor during a long sweep reset every session](takeover-during-expiry-sweep.md)

## BGP sessions and graceful restart

- [An absent helper gets no F bit after a takeover](absent-helper-loses-forwarding-bit.md)
- [The restart of a dual-stack session withdrew its other family](dual-stack-restart.md)
- [A card missed a neighbor's final NOTIFICATION](final-notification-missed.md)
- [A graceful clear withdrew the routes of a helper-only neighbor](graceful-clear-withdraws-routes.md)
- [A Hard Reset did not reach a slow neighbor](hard-reset-not-delivered.md)
- [A Hard Reset that no processor read was lost](hard-reset-without-processor.md)
- [GoBGP's IPv6 routes on an IPv4 session were unusable](ipv4-mapped-next-hop.md)
- [A late dial ended an established session](late-dial.md)
- [A path with the `local_as` of another session was no loop](local-as-loop-on-other-session.md)
- [No retry without capabilities](no-retry-without-capabilities.md)
- [An OPEN without the F bit left unresolved entries installed](open-without-f-bit-in-recovery.md)
- [A card kept a connection that its processor had given up](orphaned-connection-after-handover.md)
- [Restarting routers waited for each other until the deadline](restarting-routers-wait-for-each-other.md)
- [Wrong flags on MP_REACH_NLRI reset no session](wrong-multiprotocol-flags.md)

## Import and export queues

- [A change between unaffected neighbors waited for a mass link failure](change-waits-for-mass-link-failure.md)
- [Flapping prefixes starved a slow reader](churn-starves-a-slow-reader.md)
- [An overloaded stream claimed its withdrawals and discarded them in a loop](claimed-withdrawals-are-spilled.md)
- [Repeated commits keep a table transfer from reaching End-of-RIB](commits-withhold-end-of-rib.md)
- [After a crash, a neighbor kept the routes of unread withdrawals until End-of-RIB](crash-loses-last-withdrawals.md)
- [A neighbor kept a withdrawn or rejected route until End-of-RIB](next-connection-forgets-sent-routes.md)
- [Input pacing expired the hold timer](paced-input-expires-hold-timer.md)
- [A stalled copy of the FIB blocked import, and the reselection ignored a limit](stalled-fib-copy-blocks-import.md)
- [A stalled reader blocked another neighbor's import](stalled-reader-blocks-import.md)
- [A withdrawal waited behind a paced table transfer](withdrawal-behind-paced-transfer.md)
- [After a takeover, a filtered neighbor was sent a withdrawal for the whole table](withdrawal-of-filtered-table.md)
- [The withdrawal of a route that the neighbor retained waited for End-of-RIB](withdrawal-of-retained-route.md)
- [A withdrawal could wait for an encode slot](withdrawal-waits-for-encode-slot.md)

## Commits and policy changes

- [A commit that removed an RPKI cache announced routes that both revisions reject](cache-removal-precedes-policy.md)
- [The Cease for a removed address hit a renumbered neighbor](cease-for-renumbered-neighbor.md)
- [A commit sent routes that both configs forbid](commit-mixes-configs.md)
- [Consecutive export commits sometimes resent unchanged routes](consecutive-commits-resend-a-batch.md)
- [Consecutive export policy commits resent the whole table](consecutive-commits-resend-table.md)
- [A failover during an evaluation mixed a removed backup with the old policies](earlier-config-lacks-removed-backup.md)
- [A failover during an evaluation ignored a neighbor that the commit had reset](earlier-config-omits-reset-neighbor.md)
- [An export commit during a repaired transfer sent End-of-RIB early](early-end-of-rib-after-commit.md)
- [A neighbor on a newly enabled port was imported under its old policy](enabled-port-follows-earlier-import.md)
- [The routes of a lost feed outlived their deadline during an evaluation](expiry-waits-for-evaluation.md)
- [A commit of an import policy stopped selection and ended both processors](import-policy-stops-routing.md)
- [A neighbor that had waited for a port ID lost its routes in the next commit or takeover](neighbor-has-two-source-ids.md)
- [A change under an earlier config was compared under the new export policy](outdated-change-compared-under-new-export.md)
- [Routes kept the attributes of the previous import policy](path-cache-outlives-rules.md)
- [A recovery ignores that a commit has removed an RPKI cache](recovery-ignores-removed-cache.md)
- [The removal of a neighbor blocked its commit and the rollback](removal-blocks-commit.md)
- [The removal of a neighbor on a hung card delayed the whole commit](removal-waits-for-hung-card.md)
- [The routes of a session that a commit resets met the new export policy](reset-session-leaks-routes.md)
- [A restart discards the RPKI records that only one processor has](restart-prefers-older-rpki-records.md)
- [A prefix that flapped during an evaluation leaked past the new filter](reused-id-has-earlier-config.md)
- [The waits of RPKI records for a stopped standby add up](rpki-waits-for-standby-add-up.md)
- [A commit that disabled a port could withdraw routes that both configs have](session-ends-before-its-commit.md)
- [A slow commit closed a session without a Hard Reset](slow-commit-without-hard-reset.md)
- [A takeover returned to older RPKI records](takeover-reverts-rpki-records.md)
- [A table transfer waited for the evaluation of a commit](transfer-waits-for-evaluation.md)
- [Disabling BFD reset sessions that the diff did not list](unlisted-reset-after-disabling-bfd.md)
- [A new best feed during a costly export commit stalled all withdrawals](unpaced-comparison-stalls-publisher.md)

## Commits during a takeover or recovery

- [A crash after an import commit kept a restarting neighbor's rejected routes](adoption-ignores-import-commit.md)
- [A commit during a recovery leaked the paths of a feed that had already resent](commit-after-resend-leak.md)
- [Any commit during a recovery stopped the export of resent routes](commit-during-recovery.md)
- [An import commit during a recovery cost a slow reader unchanged routes](deferral-covers-every-source.md)
- [A processor that was replaced in a commit kept the deleted paths of a continued session](demoted-processor-keeps-flushed-paths.md)
- [Restored ports waited for the end of a recovery](new-ports-wait-for-recovery.md)
- [A promotion waited for the standby's export policies](promotion-waits-for-export.md)
- [A takeover by graceful restart mixed two configs](recovery-after-commit-leak.md)
- [A recovery amid commits advertised a path that is not the best](recovery-in-commits-advertises-backup.md)
- [After a commit in a recovery, a resent feed was withheld until the full selection](resent-feed-is-withheld-after-commit.md)
- [A commit in a recovery sent a resent feed under an export that no config combined with it](resent-feed-leaks-under-new-export.md)
- [Two commits in a recovery withheld a resent feed from every neighbor](second-commit-withholds-resent-feed.md)
- [A successor announced routes under a config that its predecessor had left](successor-returns-to-earlier-config.md)
- [A takeover just after a commit closed every protected session](takeover-after-commit.md)
- [A takeover during a commit lost its session changes](takeover-loses-session-changes.md)
- [A watermark covered changes from while nonstop routing was off](watermark-after-reenabling.md)
- [A commit in a recovery withheld routes whose UPDATE it had not changed](withheld-route-has-unchanged-update.md)

## Config validation, confirmations and rollbacks

- [A commit restored a password that had just been rolled back](commit-during-automatic-rollback.md)
- [A confirmation with a used request ID confirmed nothing](confirmation-with-used-request-id.md)
- [A config below the entry limit was refused](entry-limit-in-flow-style.md)
- [An extended community in hexadecimal was sent with other bytes](extended-community-changes-form.md)
- [A merge changed settings that it did not name](merge-changes-unnamed-settings.md)
- [A setting that equaled its default was acknowledged and not stored](override-equal-to-default.md)
- [A very low bandwidth outlasted its rollback](pacing-outlasts-its-rollback.md)
- [Patterns that match nearly every path were accepted](patterns-that-match-every-path.md)
- [Merge keys escaped two checks](repeated-merge-key.md)
- [A request without a majority of disks blocked the automatic rollback](request-blocks-automatic-rollback.md)
- [A used request ID with other parameters was acknowledged without effect](request-id-with-other-parameters.md)
- [The retry of an applied commit failed](retry-after-later-commits.md)
- [The automatic rollback of a large config was 5 s late](rollback-is-not-kept-compiled.md)
- [A rollback that only restores warnings had no effect](rollback-of-corrected-warning.md)
- [A crash just after a short confirmed commit stopped routing for 4 s](short-confirmed-commit-is-not-compiled.md)

## Links, BFD and forwarding

- [An AdminDown was lost while the card forced Down](admin-down-while-forced-down.md)
- [A removed loopback address stayed in the kernel](anchor-restores-removed-loopback.md)
- [A backup port could be on the interface of the best path](backup-on-same-interface.md)
- [A BFD failure without a processor did not end the restart](bfd-failure-without-processor.md)
- [A BFD failure overtook the close of a crashed neighbor](bfd-overtakes-close.md)
- [Adding IPv4 to an IPv6 port replaced its BFD session](bfd-session-changes-family.md)
- [A change of BFD timers failed a healthy link](bfd-timer-change.md)
- [A card's restart advertises a passive interface that is down](card-restart-advertises-down-interface.md)
- [A card restart put a failed link back into use](card-restart-revives-failed-link.md)
- [A neighbor's close overtook its BFD Down](close-overtakes-bfd-down.md)
- [A dead client of a route server was a black hole if the backup was an iBGP path](dead-client-with-ibgp-backup.md)
- [A detour tried only one card](detour-through-one-card.md)
- [A dial in progress escaped a hold-down](dial-outlives-hold-down.md)
- [Disabling a port, a new local endpoint or a new interface put a failed link back into use](disabled-port-revives-failed-link.md)
- [A prefix was deleted although it had a route server's client or an iBGP path as its backup](indirect-backup-is-not-used-without-paths.md)
- [One invalid TLV discarded the whole LSP](invalid-tlv-discards-lsp.md)
- [A prefix in both IS-IS and BGP was withdrawn from the BGP neighbors](isis-route-withdraws-bgp-prefix.md)
- [A late Final ended the wrong Poll sequence](late-bfd-final.md)
- [Link-local ports confused their interfaces](link-local-ports.md)
- [A link-local session stayed down after its interface was recreated](link-local-zone-cache.md)
- [A loopback neighbor's next hop on the router's own subnet was dead or unusable](loopback-next-hop-on-own-subnet.md)
- [Merged TCP segments lost their CWR flag](merged-segments-lose-cwr.md)
- [Merged packets of an IPv6 tunnel with an extension header left corrupted](merged-tunnel-packets-are-corrupted.md)
- [Hosts lose their gateway when a commit moves its interface](moved-address-is-not-announced.md)
- [A failed link returned to use when its renamed port got a new ID](new-port-id-revives-failed-link.md)
- [A router that had missed a password change could not replace its LSP](own-lsp-with-earlier-password.md)
- [A new port inherited the FIB entries of a removed port](port-id-reuse.md)
- [A successor sends no Cease to a removed neighbor if the standby lags](removed-neighbor-with-missed-records.md)
- [Renaming a port whose BFD was down advertised its static route](rename-advertises-failed-link.md)
- [With a password, a limit of one SYN a second made a working link count as dead](signed-probe-rate-limit.md)
- [After the router's own reset, a timer guessed whether the link worked](silent-link-after-own-reset.md)
- [A next hop that does not answer ARP causes no ICMP error](silent-next-hop-causes-no-icmp.md)
- [The simulator expected the router to hear a reset that crossed its own](simulator-expects-a-crossed-reset.md)
- [A long BFD interval ended a neighbor's graceful restart](slow-bfd-handshake.md)
- [1,000 ports on one address exhausted the dynamic UDP ports](source-ports-exhausted.md)
- [A disabled neighbor kept a starting router overloaded](startup-overload-awaits-disabled-neighbor.md)
- [The strict reverse-path check dropped a customer's backup link](strict-check-with-ibgp-route.md)
- [A trial connection carried routes over a failed link](trial-connection-carries-routes.md)
- [A trial connection read nothing during a hold](trial-connection-reads-nothing.md)
- [The replay of a trial connection advertised routes that were long withdrawn](trial-replays-withdrawn-routes.md)
- [An unresolved entry stayed on a port that had lost its next hop](unresolved-entry-keeps-port-without-next-hop.md)

## Limits and memory

- [`maximum_attribute_bytes` counted duplicates](attribute-limit-counts-duplicates.md)
- [Backup entries counted against another neighbor's lowered prefix limit](backup-entries-count-against-limit.md)
- [A recovery reset a neighbor that was below its `maximum_prefixes`](backup-entries-exceed-prefix-limit.md)
- [Commits leaked patterns and originators](commit-memory-leaks.md)
- [A crash during a reset by a limit kept the neighbor's routes](crash-in-limit-reset.md)
- [An eviction at the start of an epoch reset no session](eviction-during-takeover-resets-no-session.md)
- [One large attribute set made the export allocate gigabytes](export-batch-without-a-byte-limit.md)
- [A takeover could reset a neighbor that was within `maximum_prefixes`](false-maximum-prefix-after-replay.md)
- [Two route servers put both processors into a crash loop](full-fib-entry-pool.md)
- [A leak into IS-IS left no ID for a new loopback](isis-leak-keeps-next-hop-ids.md)
- [A route that found no free next hop ID was never retried](no-retry-of-dynamic-next-hops.md)
- [A policy that added too many communities stopped all routing](oversized-policy-additions.md)
- [A lower `maximum_prefixes` spared a restarting neighbor](prefix-limit-during-restart.md)
- [Shared limits reset neighbors that were far below their own](shared-limits-reset-healthy-neighbors.md)
- [A slow BMP station stopped BGP imports](slow-station-blocks-import.md)
- [Scattered host routes exhausted the cards' memory](sparse-prefixes-exhaust-cards.md)

## CPU starvation and stalls

- [A card's BFD waits for the lock of a TCP socket](bfd-waits-for-socket-lock.md)
- [A card that was cut off from a starved processor forwarded with an outdated FIB](cut-off-card-keeps-outdated-fib.md)
- [A starved processor without work is sometimes replaced](idle-starved-processor-is-replaced.md)
- [The watchdog was late without bound on contended CPUs](late-watchdog.md)
- [A long selection pass ended the standby](long-selection-ends-standby.md)
- [A thread that is being created keeps the old priority](new-thread-keeps-old-priority.md)
- [A process could crash in the Go runtime when it started a fast path](preemption-crashes-detached-thread.md)
- [A stall during an election caused a second one](second-epoch-on-busy-machine.md)
- [A short cut took a card out of service while either end was starved](short-cut-of-starved-process.md)
- [A short stall elects a standby that has just restarted](silence-timeout-outlives-standby.md)
- [A takeover resets the protected sessions of a starved card](starved-card-misses-takeover.md)
- [The wait for a starved card stopped routing on all cards](starved-card-stops-takeover.md)
- [Outside loopback, 1 s without CPU time cost the lease](starved-process-loses-tls-links.md)
- [A shortage of CPU time took healthy cards out of service](starved-processor-loses-cards.md)
- [A starved processor with unapplied input is never replaced](starved-processor-with-unapplied-input.md)
- [A starved recovery keeps withdrawn routes for over 5 s after the deadline](starved-recovery-keeps-withdrawn-routes.md)
- [A starved successor lost the protected connections](starved-successor-loses-connections.md)
- [Other load starved a router without CAP_SYS_NICE](unprivileged-router-starves.md)

## Disks, backups and the supervisor

- [On three machines, an abandoned disk replaced a later commit](abandoned-disk-on-three-machines.md)
- [A commit was acknowledged before the standby had stored its vote](acknowledged-without-standby-vote.md)
- [A backup just after a commit restored the previous revision](backup-lacks-acknowledged-vote.md)
- [A backup failed when a processor changed its directory](backup-meets-changing-files.md)
- [A backup of the same history was silently ignored](backup-of-same-epoch.md)
- [A damaged stored executable was neither detected nor replaced](damaged-stored-executable.md)
- [One used disk overrode the router](disk-of-another-history.md)
- [A process that started on a full disk kept an empty pid file](empty-pid-file-on-full-disk.md)
- [After a handover, a TUN port could not be opened again](exit-notifier-holds-tun-device.md)
- [One disk of a forked history erased commits](forked-history.md)
- [An idle router stayed `ready` on a frozen disk](frozen-disk-unnoticed.md)
- [A card with many ports cannot be upgraded](handover-fails-with-many-ports.md)
- [One hung card disk kept a replaced standby from starting](hung-card-disk-blocks-standby.md)
- [A disk that blocks reads pinned the supervisor, and hid its process from the next](hung-disk-pins-supervisor.md)
- [The restore runbook ignored a current backup](ignored-backup.md)
- [A new config history ran the config of the first start](new-history-with-invalid-file.md)
- [A standby of the previous release loses its tables at a new record](new-record-drops-earlier-standby.md)
- [A port with `isis: null` blocks the upgrade](null-circuit-blocks-upgrade.md)
- [A format 1 disk of an earlier history overrode nine converted disks](old-disk-after-migration.md)
- [A process kept logging to a removed file](removed-log-file.md)
- [The runbook that changes the credentials kept them on three machines](renumbering-keeps-credentials.md)
- [A restore applied a revision that had been rolled back long before](restore-applies-expired-revision.md)
- [A restore directly after the start was refused](restore-before-first-vote.md)
- [The vote of a backup bypassed the restore's commit](restore-bypassed-its-commit.md)
- [A return to an earlier executable checked nothing](return-to-unchecked-executable.md)
- [An unconfirmed commit stayed in effect on a read-only or hung disk](rollback-without-disks.md)
- [A runbook changed the directory of a process that was still exiting](runbook-before-exit.md)
- [A slow backup made a timely confirmation miss its deadline](slow-backup-refuses-confirmation.md)
- [A running supervisor mishandled lost and read-only state](state-lost-under-supervisor.md)
- [A full disk corrupted two log lines](torn-log-line.md)
- [Two old machines beat the intact third](two-old-machines-beat-the-third.md)
- [One unreadable file kept a process or the whole router down](unreadable-files.md)
- [Two kinds of disk damage were never repaired](unrepaired-disk-damage.md)
- [An upgrade ended the supervisor or a held standby, or could not begin](upgrade-depends-on-supervisor-start.md)
- [Two faults in the upgrade from 0.3.0](upgrade-from-old-release.md)
- [After an upgrade on a full disk, no processor was elected](upgrade-on-full-disk.md)

## Commands, the API and dumps

- [A dump of advertised routes was cut short and ended normally](advertised-dump-is-cut-short.md)
- [A dump of advertised routes omitted some during export commits](advertised-dump-omits-outdated-routes.md)
- [`show route --advertised-to` mixed two configs](advertised-query-mixes-configs.md)
- [The API accepted three kinds of invalid request](api-accepts-invalid-requests.md)
- [A dump of best paths omitted prefixes during a recovery](best-dump-omits-pinned-prefix.md)
- [A dump of best paths omitted usable prefixes](best-dump-omits-prefixes.md)
- [SIGTERM was listed as a closed connection](cause-after-sigterm.md)
- [Commands did not find a packaged router](command-misses-packaged-router.md)
- [Commands gave wrong reasons](commands-give-wrong-reasons.md)
- [`config show` succeeded although its output was not written](config-show-ignores-write-error.md)
- [A drain reported success although traffic depended on a loopback session](drain-ignores-loopback-sessions.md)
- [A drained exchange link keeps the traffic of iBGP paths](drain-keeps-next-hop-on-own-link.md)
- [`drain router` disconnected a single-homed router](drained-router-disconnects-others.md)
- [Table dumps ignored --timeout](dump-ignores-timeout.md)
- [A dump that spanned a commit named the wrong neighbor](dump-names-the-wrong-neighbor.md)
- [The environment overrode the state directory that a config file names](environment-overrides-config.md)
- [An escaped `<redacted>` became the password](escaped-redacted-password.md)
- [A fleet upgrade ignored a replaced file and a later upgrade](fleet-upgrade-ignores-later-changes.md)
- [A malformed filter returned the whole RIB](malformed-query.md)
- [A merge revealed a password](merge-reveals-password.md)
- [An RTR cache of version 0 was never used, and a BMP station lost AS paths](old-peers-of-rtr-and-bmp.md)
- [Passwords appeared in output](passwords-in-output.md)
- [Two views of a path disagreed if its next hop was on another neighbor's port](path-views-disagree.md)
- [A neighbor with a zone could not keep its password](redacted-password-with-zone.md)
- [A replaced processor answered commands](replaced-processor-answers.md)
- [A request hung after the active machine had lost power](request-hangs-after-power-loss.md)
- [A resent route had two best paths](resent-route-has-two-best-paths.md)
- [A revoked token was still accepted](revoked-token-is-accepted.md)
- [A commit with a drain could not be rolled back](rollback-keeps-drain-of-commit.md)
- [A rollout judged a worse router healthy](rollout-misjudges-health.md)
- [The send hold timer was reported as the neighbor's close](send-hold-timer-reason.md)
- [The output of `config show` was too large to commit](shown-config-exceeds-limit.md)
- [Small wrong answers of the commands and the manual](small-wrong-answers-of-commands.md)
- [Two stalled uploads delayed a confirmation](stalled-uploads.md)
- [`show crashes` omitted crashes, and listed one that was none](wrong-crash-list.md)

## Tests, the lab and the manual

- [The audit charged the hypervisor's stalls to the router](audit-charges-stalls-to-router.md)
- [Five checks could pass a broken router](checks-pass-a-broken-router.md)
- [The default CI omitted the audit's expiry scenarios](ci-omits-expiry-audit.md)
- [The simulator took a replaced entry for a lost one](simulator-misses-replaced-entry.md)
- [The documents contradicted each other](contradictory-documents.md)
- [CI failed a correct router when the hypervisor delayed its probes](hypervisor-delays-probes-in-ci.md)
- [lab check passed an aborted run](lab-check-of-aborted-run.md)
- [The lab failed a correct router in three cases](lab-fails-correct-router.md)
- [The lab misjudged resets under a lowered limit](lab-misjudges-limits.md)
- [The lab misjudged three combinations of faults](lab-misjudges-overlapping-faults.md)
- [The order test failed at its own start](order-test-races-its-sources.md)
- [Routers outlived a killed lab and launcher](routers-outlive-lab.md)
- [A scenario sometimes missed the overlap that it requires](scenario-withdraws-after-the-resend.md)
- [A BIRD without CPU time failed a test of the router](starved-bird-ends-bfd.md)
- [The scenario of a stuck selection sometimes failed a correct router](stuck-selection-scenario-fails-correct-router.md)
- [The lab underestimated its threads](thread-estimate.md)
- [Two races that the race detector's jobs exposed](two-races-found-by-ci.md)
- [A wrong name under `expect` failed late, or never](unknown-name-under-expect.md)
