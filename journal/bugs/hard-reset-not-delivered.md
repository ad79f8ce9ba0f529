# A Hard Reset did not reach a slow neighbor

**Found by** an independent tester, a model.

**Symptom.** After a hard clear during a table transfer, a neighbor that read 20 kB/s, or whose port was paced, got no
NOTIFICATION and retained the routes.

**Cause.** The NOTIFICATION overtakes the output in the router's processes, but not that in the two kernels. The card reset
the connection after 5 s, which the neighbor took for a graceful restart.

**Fix.** If a reset would make the neighbor retain routes that the NOTIFICATION deletes, the card waits while the neighbor's
kernel answers, and for up to 8 minutes without progress. An unreachable neighbor is still reset after 5 s, because the card
does not dial while the old connection lasts. The card keeps room for the NOTIFICATION in its send buffer. A card that
stops leaves the socket to the kernel, with a filter that keeps the neighbor's KEEPALIVEs from causing a reset. Recent
kernels need `CAP_NET_ADMIN` for that filter, and the kernel's limits for orphaned sockets apply.

**Cost.** The router does not dial a neighbor that has yet to read its Hard Reset. Not measured.

**Tests.** `relay.TestHardResetReachesANeighborThatReadsLate`, and the black-box tests `TestHardResetReachesSlowReader`
and `TestHardResetReachesPacedNeighbor`.

**A failed attempt.** A second tester, a model, found two faults in `a5d69b4`. Its code for a stop never ran, because a card
had no handler for SIGTERM and the unit test called `Close` itself. Cards now handle it, at the cost of a few threads.
And the wait for delivery blocked dials to a rebooted neighbor for over 60 s, because zero-window probes back off. Dials
now resume 10 s after the last ACK, while the delivery goes on. A neighbor that hangs for longer can therefore see the new
connection before the Hard Reset. Tests: `TestHardResetAtStop`, `TestStoppedCardSendsCease`,
`TestReconnectionBehindUndeliveredHardReset`.
