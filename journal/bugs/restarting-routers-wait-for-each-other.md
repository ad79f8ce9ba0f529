# Restarting routers waited for each other until the deadline

**Found by** an independent tester (a model). The manual listed longer cycles as a limit.

**Symptom.** Two routers with two parallel links restarted during a burst, and kept withdrawn prefixes until the deadline.

**Cause.** A withdrawal that is lost in a crash is implied only by End-of-RIB. Each router withheld that marker on one link
while it had unresolved entries from the other.

**Fix.** A marker no longer waits for any session of the same router, which would reject those routes. For longer cycles, a blocked router
asks: it withdraws its unresolved prefixes from their restarting source, and that source answers with its route or a withdrawal once its own
entry is resolved. For one prefix these dependencies follow the forwarding path, so they end. Every message is a true, standard UPDATE.

**Failed attempt.** At first no answer was held (`357ff92`). `trap-restarter` then lost a route, whose prefix had moved to the querier's own path while a better one was
awaited. Answers now follow the same hold as other withdrawals (`rib.TestAnswerDoesNotOverrideTheHold`).

**Rejected without building.**

- A timeout cannot tell a cycle from a chain behind a slow source, in which an early marker withdraws unchanged routes.
- A log of recent removals on the cards misses a slow reader's backlog, and withdrawals that an export policy causes.
- Termination detection with counters needs a private BGP capability.

**Cost.** After 1 s without progress, one withdrawal for each unresolved entry of a restarting source. A cycle of three now ends after about 3 s, or after the 10 s of the hold if that delays an answer, instead of 40 s.

**Tests.** `fleet/TestAdjacent*`, `fleet/TestRestartsInACycle`, `recovery.TestParallelSessionsDoNotWaitForEachOther` and
`rib.TestQueryIsAnsweredOnlyOnceItsPrefixIsResolved`.
