# BMP without a queue

**Problem.** A station must end with the right tables, also after a takeover, and a slow or dead one must cost neither time nor memory. At 60 x 1M with both views, one transfer is 120M routes.

**Options.** Only the last was built.

| Design | Why not |
| --- | --- |
| Copy each UPDATE into a queue | It is unbounded, or it overflows and needs a table transfer anyway. It has no post-policy view. |
| Let a card hold the connection through a takeover | The standby would have to know what the station holds. A station drops its tables with the connection and expects them again, so a reconnection is already correct. |
| One bit for each changed prefix, read later from the Adj-RIB-In (4c9aa7a0) | Chosen. Import pays one bit for each route and monitor, and nothing without a station. |

A withdrawn prefix's ID may be freed and reused before a slow station reads it. So each monitor also has a bit for each prefix that its station holds, and reclamation keeps those IDs. A third set, the backlog, gets half of each batch, so that End-of-RIB arrives under endless churn. The station's goroutine polls the sessions every 0.1 s instead of being notified, which keeps every call to BMP out of the session code. Post-policy paths share an evaluation if their cell and list mask are equal. That assumption became wrong when origin validation arrived, and the origin's tag is now compared too.

**Pacing.** A station starts 1 s after the recovery, and rests twice as long as it encodes. `BenchmarkMonitor` gives 123 ns for a pre-policy route and 163 ns for a post-policy one, with a flat profile. In the router, a station that reads at once gets about 1M routes/s at 48 bytes each, so both views of 60 full feeds take about two minutes.

**The main job.** `nsfr bench switchover` at 60 x 1M on 8 cores, alternately with and without `--bmp-station`, whose station discards both views. With it, every kill hits a running transfer. Other jobs loaded the machine, with a load average of up to 220, so the differences between pairs exceed those within one. The first pair has five kills and an earlier build, and its times are those of the last neighbor's recovery. The others have four kills.

| Pair | Recovery with BMP, median and worst | Without | New standby with BMP, median | Without | Longest probe gap with BMP | Without |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 43 and 70 ms | 39 and 99 ms | 1.23 s | 1.17 s | 12.8 ms | 12.9 ms |
| 2 | 61 and 80 ms | 85 and 155 ms | 2.81 s | 2.35 s | 15.5 ms | 17.7 ms |
| 3 | 42 and 48 ms | 37 and 66 ms | 1.58 s | 1.33 s | 27.6 ms | 12.2 ms |

No probe was lost and no session reconnected. The median recovery is at most 14% longer, and the new standby 6% to 20% later. The transfer begins while that standby still copies, so waiting for it is the next thing to try. pmacct was tested only with small tables.
