# Each takeover restarts the hold timer

**Found by** a model that tested 00381d8b.

**Symptom.** The routes of a silent neighbor without BFD stayed for one more hold time after each switchover.

**Cause.** The reader of a continued connection started its timer as that of a new one. No processor knew when the neighbor had last sent anything.

**Fix.** The card's kernel knows. The answer to a continuation has the age of the socket's last input, and the first timeout is shorter by that. As before, a timeout ends
the session only if the card has no unread input, so a closed receive window causes none. To replicate the time of each KEEPALIVE was the other option, which costs a record for each.

**Cost.** One `getsockopt` for each continued connection. `bench switchover --neighbors 100 --prefixes 2000 --churn 500 --flows 4` on 4 CPUs recovered
in 35, 53 and 36 ms before, and in 44, 39 and 29 ms after, alternately. An older card omits the age, and the timer then restarts.

**What remains.** The timer also restarts if the connection's card is late in the takeover. A part of a message counts as input here.

**Tests.** `record/TestSwitchoverKeepsHoldTimer` and `session.TestContinuedConnectionKeepsItsHoldTimer`.
