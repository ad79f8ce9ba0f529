# After the router's own reset, a timer guessed whether the link worked

[Echo packets](../echo.md) have replaced the probes of this entry.

**Found by** an independent tester, a model.

**Symptom.** A `passive` neighbor that stopped BFD with the session and dialed after over 6 s lost its routes within the grace period.
A dead link stayed in use for 3 s, or 6 s with `passive`.

**Cause.** [The earlier fix](graceful-clear-withdraws-routes.md) waited for a sign of life. Any timeout is too short for the first case or too long for the second.

**Fix.** The card asks. It sends a SYN to the neighbor's BGP endpoint from a socket whose filter drops and counts the answer, so the neighbor's
speaker never accepts a connection. An answer keeps the routes. Silence over four SYNs in 0.4 s ends the session, if the host has answered one while BFD was Up.

**Rejected.** A complete dial breaks `passive`, and GoBGP deletes its retained routes after a connection without an OPEN. Firewalls drop
probes to other ports more often. Trusting silence without the calibration would reset each neighbor that filters incoming connections.

**What remains.** A host that never answers a SYN gives no evidence, and keeps the two timeouts. A link that drops BFD but carries TCP looks like a
neighbor that has stopped BFD, and stays in use until the restart ends. `router/TestLinkFailureInTakeover` had imitated a cut in that way, and now drops every packet.

**Cost.** One SYN each time that BFD without the C bit comes Up, and five a second while such a failure is tolerated.

**Tests.** `router/TestPassiveSessionReconnectsLate`, `router/TestDeadLinkAfterOwnReset`, `router/TestLateDeadLinkAfterOwnReset`, `session.TestProbesDecideWhetherALocalRestartOutlastsBFD`.

## Two faults of the probe

A second tester, a model, found both.

**A failure in one direction.** No probe was sent while the neighbor's BFD packets arrived, so a link that had failed toward the neighbor stayed in use for
the grace period. Probes now continue in that state. BFD packets count as an answer only for a host that ignores probes. The test is `router/TestOneWayCutAfterOwnReset`.

**A rate limit, a regression of `c76a1c2`.** The probes exhausted a neighbor's SYN rate limit, and its working link counted as dead. The calibration now sends 8 consecutive
probes instead of one, and silence is evidence only if the host has answered them all. A limit below 5 SYNs a second with a burst of 8 or more still passes the calibration.
Slower probes would delay the detection of every dead link. The test is `router/TestRateLimitedProbeKeepsRoutes`.

## A larger burst, and a link that carries only TCP

A model found both by reading, and both reproduced.

**A larger burst.** With 1 SYN a second and a burst of 12, the calibration passed and the probes then met 0.4 s of silence. Silence now ends the session only
if it lasts for 11 SYNs in 1.1 s, in which any limit of at least one a second admits another. The test is `router/TestRateLimitedProbeWithLargeBurst`.
The cost is that a dead link is removed about 0.7 s later.

**A slower limit** (`router/TestRateLimitedProbeWithSlowRefill`). Whatever number of SYNs the calibration sends, a host with a larger burst passes it. Once that burst is
used up, the host is as silent as a cut link until its limit admits another, and `router/TestLateDeadLinkAfterOwnReset` requires a verdict within 2 s. A calibration at the probes' rate for a whole grace
period would separate the two, but sends 600 SYNs each time that BFD comes Up, and exhausts the limit that the router's own dials need. It was not built.

Instead, a UDP datagram to the unused port 33434 now accompanies each SYN after the first, and ICMP Port Unreachable counts as an answer. That only adds evidence of life, so it
delays no verdict on a cut link. The cost is up to ten datagrams a second while SYNs are unanswered. A host that has such a limit and also sends no ICMP error is still as silent as a cut link
(`router/TestRateLimitedProbeWithSlowRefillWithoutICMP`, an expected failure). The unit test is `relay.TestPortUnreachableAnswersAProbe`.

**Open: only TCP** (`router/TestLinkWithOnlyTCPAfterTakeover`). If the neighbor reconnects, the session ends 2 s later, as the control shows. Until then the card sees no BFD packet and an
answer to each SYN, exactly as in `router/TestPassiveSessionReconnectsLate`, where the routes must stay. No rule on those observations satisfies both. It would take a probe that the neighbor
forwards back, as in BFD's echo mode, which was not built.
Missing ICMP errors cannot stand in for that. Hosts limit their rate by default, often across all senders, so a working link would then lose its routes within the grace period.

## A listener with a password

A model that tested `ee0436c` found that a working link still counted as dead if the neighbor listens with a password and admits one SYN a second.
The kernel repeated the unsigned SYNs after 1 s, between the signed ones, and the copies took the limit's token. A probe now shuts the sockets of the other kind down after six further SYNs, unless the round trip is too long for that.
The first version (`9af1ae6`) shut every socket down, and another tester showed that a link with a queue of 800 ms then counted as dead.
`router/TestSignedListenerWithRateLimit` failed 3 of 3 runs before, and passes 4 of 4.

## A firewall that rejects

A model that tested `8474071` found that a link stayed in use if a firewall rejected everything on it, because the firewall's ICMP error counted as the answer to the datagram.
A rate limit drops a SYN silently, so a probe now ignores its datagrams once ICMP has rejected a SYN. `router/TestRejectingLinkInTakeover` failed before.

**Open.** That premise is false for a limit that rejects its excess SYNs: another tester showed that such a working link counts as dead again, as in release 0.4.0 (`router/TestRejectingRateLimitKeepsRoutes`, an expected failure).
Its repair, a probe of 4.4 s after a rejection, passed that test but not a slower refill or a password, and delays the detection of every rejecting link. It was not taken.

**Open.** The tester of `8474071` found an older form: a rejected dial gives `ECONNREFUSED` as a reset does, and counts as an answer. No fix was built. A calibrated probe's verdict would have to outrank a refused dial.
`router/TestRejectingLinkAfterOwnReset` is an expected failure.
