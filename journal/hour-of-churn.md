# An hour of churn

`nsfr bench churn --duration 1h --router-cores 6 --flows 48` at commit 10efdb9 on an 8-vCPU EPYC guest: 60 x 1M, 72M
changes, one run. It missed the target of flat memory, and the checker failed it.

| Minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PSS, MiB | 1,355 | 1,437 | 1,525 | 1,556 | 1,590 | 1,620 | 1,649 | 1,687 | 1,718 | 1,738 |

Memory stayed below 2 GiB but still grew by about 5 MiB a minute in the second half. The cause is not established.

During the hour none of 36M probes was lost, no session dropped, and the final tables matched the model. Latency to all
FIBs had a median of 5.1 ms, a p99 of 20.4 ms and one unexplained maximum of 6.0 s.

The failure came after the final dump, while the lab collected and saved the hour's record: all 60 BFD sessions went down
twice, which violated P2 and raised the peak PSS to 1,936 MiB. The cards logged that their detection time expired. The
probable cause is a stall of the probe process, which also runs the neighbors' BFD and returns the whole hour's results in
one message. That is unconfirmed; collecting the results periodically would test it.
