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
twice, which violated P2 and raised the peak PSS to 1,936 MiB. The cards logged that their detection time expired.

The probe process, which also runs the neighbors' BFD, held the whole hour's results. The same number of single probes in
170 s stalled its probes for up to 509 ms, but BFD survived that run, so the cause is likely and not proven.
[probe-gaps.md](probe-gaps.md) has the fix. The latency of 6 s was not reproduced. The lab process, which times the
markers, grew one slice of changes to over 1 GB. Such a copy cannot be preempted, and stops the process if a garbage
collection starts meanwhile. The recorder now keeps the parts separately.

## Is real churn like that?

No. The full feed of the rrc06 dump of 2015 has 85,838 attribute sets for 536,844 prefixes. During the 1,266 changes of
the next five minutes the count stays between 85,832 and 85,846, and ends where it began.

The other update dumps have no table, so this counts only announcements that change a route seen earlier:

| Dump, five minutes each | Back to an earlier set of the route | To a set of other routes | To a new set | Net change in live sets, with withdrawals |
| --- | --- | --- | --- | --- |
| rrc06 2015 | 543 | 579 | 265 | -26 |
| 2016, 35 peers | 6,784 | 9,315 | 5,505 | -465 |
| July 2010, 14 peers | 319 | 1,162 | 697 | -90 |
| 2007, 14 peers | 694 | 984 | 1,137 | -26 |
| rrc15 2010 | 1,204 | 1,248 | 413 | -12 |

Only a quarter create a set, and at least as many sets disappear. Five minutes are short, but full tables agree: they have
0.17 to 0.18 sets for each prefix in 2010, and 0.16 in 2015.

Repeating a dump is stationary by construction, but touches only a few thousand routes of a small table.
`--stationary-churn` keeps the size and the skew, and bounds the routes with changed attributes at 0.5%. Sets are still
created and freed all the time, so a leak would show. The default churn is unchanged.

## Both kinds of churn at commit d6ec513

One run each, on two 8-vCPU guests. Neither lost a probe, dropped a session or ended with a wrong route.

| Minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 | p99 latency |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default, MiB | 1,380 | 1,466 | 1,545 | 1,585 | 1,617 | 1,659 | 1,682 | 1,710 | 1,737 | 1,766 | 28.8 ms |
| Stationary, MiB | 1,303 | 1,309 | 1,307 | 1,307 | 1,307 | 1,313 | 1,312 | 1,309 | 1,309 | 1,311 | 17.3 ms |

## With a loaded standby, at commit cb6edbc

One run of stationary churn without probes, beside the audit and the test suite. Memory was 1,628 MiB at the start, 1,819 at minute 6, at most 1,831 at the end of any later
period, and 1,841 at its peak. The median latency was 8.9 ms, the p99 48.7 ms and the maximum 134 ms. The final tables were right.
