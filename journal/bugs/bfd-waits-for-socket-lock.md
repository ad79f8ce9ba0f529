# A card's BFD waits for the lock of a TCP socket

**Found by** a model that read 00381d8b, after `record/TestShortCutOfStarvedCard` had failed twice in CI with a BFD timeout at the test's peer.

**Symptom.** While a thread held the kernel's lock of one of a card's fabric sockets for 1.2 s, the card sent no BFD packet for 862 and 980 ms, in two runs of two.
The stack of its real-time thread was `sendto`, `tcp_sendmsg`, `__lock_sock`.

**Cause.** The thread of forwarding and BFD also repeated the heartbeats of a starved slow path. It did so on the sockets that the slow path reads and writes, and exactly when that had
lost its CPU. `MSG_DONTWAIT` does not apply to the lock. After 5 s it also read `/proc`, which takes further locks.

**Fix.** A card repeats its heartbeats on a second real-time thread, as a processor does. The fast path uses no TCP socket and no file any more. That costs one thread and two descriptors for each card.
A locked socket still delays the repetitions on the other links, which counts as a short cut.

**Whether this failed CI is not proven.** I guessed that repeats would show the lock, and they did not. The unchanged test passed 36 runs, three at a time. So did 12 runs with all eight cards
starved, half of them beside a real-time process that preempted the slow paths 3,000 times a second. This guest has `preempt=none`, so a thread seldom loses its CPU inside a system call.
A kernel with full preemption has no such protection. The earlier suspect, the memory-map lock, does not fit this test: in a trace of one run, the fast paths had all their page faults
in the first 0.5 s, before the starvation. A first touch of a larger buffer can still wait for that lock. A stopped virtual CPU remains possible too.

**The test's peer was also wrong.** A goroutine sent its packets, and another model measured it silent for longer than the 400 ms that it advertises. A real-time process now sends them, with
the same timers. A failed test prints each gap above 100 ms: the peer's own, and the router's by the kernel's receive timestamps. The peer no longer excuses the router while a CPU is stalled.

**The same mistake elsewhere.** A processor removed a probe socket from the table of its real-time threads before it stopped watching it. A thread then spun on that socket's input
for as long as the goroutine lacked CPU time. The order is now the reverse.

**Tests.** `record/TestLockedFabricSocketDelaysNoBFD`, which holds the lock through a page fault, and `liveness.TestThreadWatchesNoSocketThatItsTableLacks`.
