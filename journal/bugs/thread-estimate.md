# The lab underestimated its threads

- **Found by:** a reviewer of release 0.4.0, a model.
- **Symptom:** `examples/fleet-400-small.yaml` failed in `fork` after about 390 routers, where it should be refused at once.
- **Cause:** The estimate was 71 threads for each router. A first fix raised it to 102 without a test, but omitted the lab's own processes and that a processor's threads grow with its `GOMAXPROCS`.
- **Fix:** The estimate has both terms.
- **Tests:** `lab.TestThreadEstimateCoversARunningLab`, which counted 230 threads against the earlier estimate of 204, and `runner.TestEstimateRefusesAFleetThatExceedsThePIDLimit`

The peaks of one run each, on 4 CPUs and with a takeover:

| Routers | `GOMAXPROCS` | Threads of a router | Its estimate | Threads of the lab | Their estimate |
| --- | --- | --- | --- | --- | --- |
| 24 | 2 | 97 | 106 | 49 | 76 |
| 1 | 4 | 103 | 110 | 44 | 76 |
| 1 | 32, set in the environment | 130 | 166 on 32 CPUs | 78 | 160 on 32 CPUs |
