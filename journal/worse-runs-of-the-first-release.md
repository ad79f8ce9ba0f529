# The runs that led to the fast path

In release 0.1.0, forwarding and BFD were ordinary goroutines. These benchmark runs were the evidence for
[moving them](fast-path.md) out of the Go scheduler. "Busy" is a 32-vCPU guest with builds and tests on half of its cores.

| Run | Result | Conditions |
| --- | --- | --- |
| `switchover --kills 7`, three times, commit `df32b65` | Worst recovery 3.18 s. One probe gap of 50.9 ms **violated P1**, with no probe lost. | Cause unknown. It did not recur in 72 kills on later commits. |
| `switchover --kills 20` | 3.28 to 4.86 s, every promise held | Busy, at a load average of 165 |
| `churn`, three times | p99 of 9.0, **27.4 and 36.4 ms** | The host withheld 2 to 5 CPUs from the guest on average. |
| `churn --churn 500000`, three times | 463,000 to 498,000 changes/s. In one, BFD failed and **P2 was violated**. | The same guest. The lab's own process stalled too. |
| `switchover --feed-style unpacked` | One probe gap of 68.5 ms **violated P1**, with no probe lost. | The host withheld 0.8 CPUs on average. |
| The hour of churn | p99 20.4 ms. BFD failed and **P2 was violated** while the lab saved the record. | See [the journal](hour-of-churn.md). |
