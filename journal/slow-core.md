# A mass link failure on a slow core

**Problem.** `long/mass-link-failure` offers a router with one core the work of 1.8. We had counted its failure on a slow core as fixed because the scenario passes, but
nobody had slowed that core. A real-time thread on the router's CPU now ran for 2 of every 6 ms, 2 of 4 or 3 of 5. [mass-link-failure.md](mass-link-failure.md) has the earlier designs.

**Result.** With two thirds of the core, no route is withdrawn and no probe lost. With half or less, **withdrawals are still late enough to count against P2**, as in 0.3.0.
The final tables were right in every run that reached them.

## Runs

Each row is one run, beside other work. Except in the rows marked *, the steps had longer timeouts, so that a late API did not end the run.
Release 0.3.0's checker does not count duplicates.

| CPU time taken | Build | Recovery, s | Withdrawn | Probes lost | Late UPDATEs, duplicates |
| --- | --- | --- | --- | --- | --- |
| None | 0.3.0* | 27 | Passed | | |
| None | Graceful restart, before* | 37 | 0 | 0 | 0, 0 |
| 33% | 0.3.0, twice | 48, 42 | 0 | 0 | 0 |
| 33% | Nonstop routing, before* | | Failed the first `expect` | | |
| 33% | Graceful restart, **chunk slots**, twice (once*) | 58, 57 | 0 | 0 | 0, 0 |
| 33% | Nonstop routing, **chunk slots** | 71 | 0 | 0 | 0, 1 |
| 33% | The same* | 97 | 0 | 0 | 23, 1 |
| 50% | 0.3.0 | 105 | 0 | 0 | 2,057 |
| 50% | Graceful restart, **chunk slots** | 137 | 3 | 0 | 1,156, 1 |
| 50% | The same with rate-sized queues | 155 | 6 | 0 | 194, 3 |
| 60% | 0.3.0, twice | 120, 155 | 6, 35 | 0 | 1,656; 745 |
| 60% | Graceful restart, before, on a busy host | 610 | 15,231 | 476 | 12,157 |
| 60% | The same on a quieter one | 205 | 251 | 0, and 3 without a route left | 504, 1 |
| 60% | Graceful restart, rate-sized queues | 239 | 368 | 14 | 5,305, 36 |

Two worse runs are not in the table, because we started one on the CPU of the other by mistake. Nonstop routing with chunk slots at 50% reset six sessions before that overlap,
withdrew 3,849 routes in all, lost 414 probes and never recovered; another run had also deleted its state. Rate-sized queues at 33% took 102 s and withdrew 8 routes.

## Causes

**The withdrawals are late, not wrong.** Most go to a returning neighbor whose own new path became the best one. That path waits behind about 1.5 MB of its table, in six
socket and read buffers. At 60%, a session imports about 85 kB/s, so the wait exceeds the checker's 10 s. We derived this from the rates and the recipients, and traced no single prefix again.

**Constant costs leave little.** Of the remaining 40% of the core, forwarding and BFD took 10, the lab's requests and commits 4, and heartbeats and the Go runtime 5. Import got 2 to 5.
A third more work than in 0.3.0 thus costs more than a third in time. A standby on the same core takes another fifth of what is left.

**Sixty runnable exporters.** Import, selection and encoding were each limited to one goroutine for each core, but copying chunks was not. Every other goroutine
then queued behind 57 of them. The lab's 57 requests for the sessions took 39 s, although the log showed all of them established after 3 s.

**A late report reset new sessions.** In one run at 50%, six neighbors got a NOTIFICATION seconds after they had reconnected. By reading: the report of their BFD failure
and their new connection take different fabric connections, and nothing ordered them. That run's logs were lost, and a unit test reproduces the order.

## Options

| Option | Result |
| --- | --- |
| One slot for each core for the chunks of large batches, and the longest input delay during a long pass (**kept**, not measured apart) | The same requests take 1.7 to 2.5 s at 33%. We did not repeat the run at 60%. |
| A new connection carries its port's count of BFD failures, and waits for that report (**kept**) | No such reset since |
| Rate-sized queues (`f168693`, removed): reads, `TCP_NOTSENT_LOWAT` and `TCP_WINDOW_CLAMP` follow what the reader consumes in 250 ms | The queues held about 0.6 MB, but recovery took 13 to 17% longer and withdrew no fewer routes. Linux resets the clamp, so receive queues still averaged 130 to 155 kB. |
| Setting the clamp before each read, or shrinking `SO_RCVBUF` | In a socket test both stalled a reader for 130 to 190 ms, which a takeover cannot afford. Not built. |
| Admitting a few returning sessions at a time | It would bound each session's delay, but the scenario requires all of them within 5 s. Not built. |
| A lower priority for the standby | It needs a privilege to return from it, and the standby's work only moves. Not built. |
