# Two old machines beat the intact third

- **Found by:** a model that tested 00381d8b, in 1 of 8 runs with random timing.
- **Symptom:** Two machines returned with old disks while the third ran with the last commit. They elected a processor before the third had redialed, and the commit was lost.
- **Cause:** A supervisor started its processes as soon as two machines had the same history. It passed them the others' highest record only if its own disk was empty.
- **Fix:** Every machine starts with the highest record of the others, unless that machine has a vote that [is not valid](abandoned-disk-on-three-machines.md).
  Two booting machines wait for the third until their first request has failed, and for at least 2 s. A machine that joins a running one does not wait.
- **Options:** Redialing sooner only narrows the race. A boot quorum that counts machines would need the layout in the election, and could not boot without the third.
- **Cost:** A boot without the third machine takes 2 s longer if that refuses the connection, and 5 s if it is silent. These are the timeouts, not measurements.
- **Limit:** Two old machines and an absent third look exactly like a start from older copies.
- **Tests:** `router/TestTwoOldMachinesBesideRunningOne`, `supervisor.TestBootKeepsAcknowledgedCommit`.
