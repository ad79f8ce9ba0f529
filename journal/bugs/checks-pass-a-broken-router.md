# Five checks could pass a broken router

- **Found by:** a reviewer of release 0.4.0, a model, by reading.
- **Cost:** Optional fields in the record, whose version stays 3. An older record is judged by the wider rule where it lacks one.

| Check | It excused | Now | Test |
| --- | --- | --- | --- |
| Six scenarios with `tolerated` | Any lost probe, and in three of them any withdrawal or reset | They bound the events of unchanged routes, their lost probes and unexplained resets to 0. A starved takeover may cost a session one expiry, and with nonstop routing only in `starved-past-grace-period`. | `scenario.TestScenariosThatTolerateLatenessBoundTheirLosses`, `checker.TestMeasurementsThatNoLatenessExplains` |
| The takeover simulation | Everything after a delay of 600 ms | A stall ends the protection of connections and excuses timeouts. It excuses a lost route only if a processor has also declared a card down. The schedule continues, and must converge. | `processor.TestStallExcusesNoWrongRouteOfASimulation` |
| `mayExpire` | Any expiry that a neighbor's fault or behavior touched for an instant, and any reading rate | The periods of withholding must add up to half of the grace period. A neighbor whose table has arrived delays no other. | `checker.TestViolationsAtExpiry` |
| `degradation` | Every session of the router | The sessions of the impaired cards or ports, unless faults combine or no majority remains | `checker.TestDegradationExplainsOnlyTheResetsThatItConcerns`, `runner.TestClassifyFabricCut` |
| `TestBrokenReadOfTheFurthestCardIsRepeated` | Any result of a slow read | An error fails, and so do five slow reads. | Itself |

**Wrong guess.** The first new `mayExpire` took a neighbor's downtime from its fault, which is recorded as an instant. It failed
`expiry-crash-after-export` and `expiry-crash-before-export` on a correct router. The fault now records the downtime.

**The simulation under stalls.** With the test process stopped for 0.7 to 3.3 s every 3 s, 860 schedules had no false violation.

**The starved scenarios**, one run each on 4 CPUs. `starved-past-grace-period` passed with graceful restart, and `starved-takeover` with nonstop
routing. With graceful restart the latter failed: 8 FIB entries were wrong at the deadline, which its earlier bound also refuses, and neighbors
got 2,399 UPDATEs for unchanged prefixes. All grace periods had expired, so these were probably routes that returned late. The bound was kept.
`takeover-wave` was not run.

**What remains.** `external` with a whole router still excuses all its sessions, which `nonstop-fatal-update` needs for the deaths
that the lab does not cause. `stable_lost_probe_count` cannot see a prefix that has changed at any earlier time of the run.
