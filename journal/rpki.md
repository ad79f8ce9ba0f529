# RPKI records reach the standby before the routes

A model designed and wrote this, in 302cb2f3 and b5b9d678.

## Problem

A successor with other records than its predecessor changes routes at the takeover. One with none accepts every invalid route until a cache has answered.

| Option | Cost |
| --- | --- |
| Each processor follows the caches | They disagree while one connection lags or fails, and a new standby depends on a cache that may be down. |
| The records are in the config store | A commit every few minutes, and no validation while the standby is down |
| The cards hold them | 800,000 records on every card, which uses none |
| **The active processor sends each change to the standby and to its disk, and then applies it** | A change waits for both, for at most 500 ms. |

The file covers the loss of both processors. Records can be fetched again, so nothing waits for a quorum, and a damaged file is ignored. Expiry
times are stored with the records, so no restart extends them.

Each connection starts with a Reset Query. A restarted cache may repeat its session ID with other data, and a full response of 800,000 records takes
under a second. The old records stay until it is complete.

## In the RIB

Import results are cached for each attribute set and mask of prefix lists. The state depends on the prefix and the origin, so it became bits
of that mask, and no cache needed a new key. Each prefix keeps a summary of its covering records in 8 bytes. A change of records is a commit for the prefixes that they cover.

Export policies cannot match the state: the advertised route would change without a change in the FIB stream, on which takeovers rely.

## Measurements

60 neighbors with 1M prefixes each, 817,000 records and 8 cores. The benchmark was `nsfr bench switchover` with an added cache and an added term that rejects invalid routes.

| Figure | With RPKI | Without |
| --- | --- | --- |
| Recovery with nonstop routing, three kills | 0.054, 0.056, 0.064 s | 0.051, 0.080, 0.084 s |
| Until the next standby is ready | 2.3, 2.5, 2.7 s | 2.1, 2.3, 2.3 s |
| Recovery by graceful restart | 4.2, 4.3, 6.8 s | 2.9, 5.8, 10.1 s |
| From Serial Notify for 1,000 changed records to the last FIB change | 0.24, 0.24, 0.25, 0.27 s | |
| From the first records until the router is idle | 2.6, 3.3, 4.2 s | |

Other work loaded the machine, and the cold start of these runs varied from 8 to 23 s. So the runs show no cost of RPKI in a recovery, but they
cannot exclude one of 20%.

## A wrong guess

A test with a stopped standby hung in virtual time. It was no deadlock: a goroutine waited for a mutex, which keeps that clock from advancing.
The lock is now a channel, so a waiter also ends with its epoch.
