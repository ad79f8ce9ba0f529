# An hour of churn

`nsfr bench churn --duration 1h --router-cores 6 --flows 48` at commit 10efdb9 on an 8-vCPU EPYC guest: 60 x 1M, 72M
changes, one run. It missed the target of flat memory, and the checker failed it.

| Minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PSS, MiB | 1,355 | 1,437 | 1,525 | 1,556 | 1,590 | 1,620 | 1,649 | 1,687 | 1,718 | 1,738 |

Memory stayed below 2 GiB but still grew by about 5 MiB a minute in the second half.

A replay of 72M changes from the same generator into the RIB alone, with a count of the attribute sets that routes refer
to, showed the cause. A changed route keeps attributes of its own and never returns to those of its group, so the live
data grows. Unreferenced sets stay below 4%.

| Minute | 0 | 6 | 18 | 30 | 42 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Tables, MiB | 877 | 1,049 | 1,210 | 1,277 | 1,325 | 1,403 |
| Live sets, millions | 9.85 | 11.04 | 12.46 | 13.53 | 14.44 | 15.59 |
| Unreferenced sets, millions | 0.00 | 0.32 | 0.44 | 0.47 | 0.45 | 0.59 |

That accounts for 354 of the 383 MiB between minutes 6 and 60.

During the hour none of 36M probes was lost, no session dropped, and the final tables matched the model. Latency to all
FIBs had a median of 5.1 ms, a p99 of 20.4 ms and one unexplained maximum of 6.0 s.

The failure came after the final dump, while the lab collected and saved the hour's record: all 60 BFD sessions went down
twice, which violated P2 and raised the peak PSS to 1,936 MiB. The cards logged that their detection time expired. The
probable cause is a stall of the probe process, which also runs the neighbors' BFD and returns the whole hour's results in
one message. That is unconfirmed; collecting the results periodically would test it.
