# The watchdog was late without bound on contended CPUs

**Found by** the project's own records.

**Symptom.** `scenarios/long/stuck-export.yaml` failed in 4 of 4 runs on 2 CPUs, because the stuck processor did not resign in time.

**Cause.** The watchdog subtracted the sum of all threads' waits for a CPU. Heartbeats, imports and API requests wait too, and their sum can exceed the elapsed time.

**Fix** (`89081cf`). Work that lacks CPU time is runnable. A second at whose end nothing is runnable therefore counts in full. A process asks the Go runtime about itself, and the supervisor reads the states of the threads.

**Rejected.** The longest wait of any one thread. A starved goroutine moves between threads, so that would end a healthy process.

**Cost.** One read of two runtime metrics each second. Not measured. A process that is never idle is still judged by its CPU time.

**Tests.** `watchdog.TestWaitsOfAnIdleProcessDoNotPostponeAStall`. The scenario passed both of its runs on 2 CPUs. In the second, which shared them with builds and a busy loop, the processor resigned after 144 s, of the 150 s that the scenario allows.
