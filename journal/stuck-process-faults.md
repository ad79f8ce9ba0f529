# Injecting stuck processes without root

The lab could kill, pause and cut off a process, but not leave it running and unable to work. Every such fault had been
found by hand, as root, with packet filters and frozen file systems. The lab has to run unprivileged.

| Fault | Options | Choice |
| --- | --- | --- |
| Blocked log | A failpoint in the log writer. Replacing the log file by a FIFO. `--log-to-stderr` into a FIFO that the lab copies. | The last. It is what the systemd unit does, needs no special build, and also blocks writes that bypass the logger. A replaced file does not affect an open descriptor. |
| Hung disk | FUSE, a file lease, seccomp user notification, a failpoint | A failpoint in the one package that writes state. FUSE needs a device, and a lease blocks only the opening of an existing file. Seccomp would cover every write, but adds a round trip to each for the whole run. None of the three was built. |
| Descriptor limit | Lowering the limit to the number in use, or to 3 | 3. With the number in use, the connections that a dead processor frees would let the standby open some. |
| Half-open connection | Silencing every established connection, or one service's | Both. Heartbeats are TCP too, so silencing all is an ordinary cut. The proxy finds the service in the hello. |
| Slow fabric | A rate for each connection, or for each direction | For each direction, in turns of 1 KiB, so that heartbeats compete with a table as on a real link. |

The proxy acknowledges the bytes that it withholds, so TCP keepalives and `TCP_USER_TIMEOUT` do not notice these faults.
That is stricter than packet loss: only a timeout in the protocol helps.

The proxy's first design had one flag for each direction. Two overlapping faults then healed each other, which a flapping
link between two routers of the same target does every second. Each fault now has its own entry.

## What the first runs showed

Against the router as it was before its fixes:

| Scenario | Result |
| --- | --- |
| `stuck-log` | A neighbor that had sent a Hard Reset kept its 10,011 routes. |
| `stuck-disk-active`, `stuck-disk-standby` | No takeover in 15 s, and `ready` for 10 s |
| `stuck-descriptors` | The standby won the epoch and programmed no card for 10 s. |
| `stuck-fib-stream` | The card applied no change for 10 s. |
| `stuck-slow-card` | With one slow card of four it **passed**, because the read-back asked another. With three, the takeover had not ended after 15 s. |
| `damage-both-processors` | No processor was elected after the loss of an obsolete text. |
| `long/containment-stalls` | 63 session resets on one link in 90 s |
| `random-extended` | Passed. Its faults last 2 s at most, so they test the healing, and the scenarios above test the timeouts. |

`overload-without-fault` ended with 429 wrong prefixes in a network that the lab had called quiet. The first guess was a
lost update. A second dump 15 s later was right, and `ss` showed the cause: while the processor was slow, the kernel had
dropped segments at the card's fixed receive buffer, and the neighbor's retransmission timer had backed off for seconds.
No counter moved meanwhile, which was the lab's test for a quiet network.

## Refusing a fleet

The estimate for a burst is 27.5 of 32 cores for 96 routers, which recover, and 30.7 for 108, which do not. It is 8.1 of 8
for a machine of the 400-router fleet, which runs. The fixed 1.5 cores at the router where the burst enters explain that:
without them the three are at 81%, 91% and 83%. The limit of 88% rests on these three points alone.

Memory is fitted to the peaks of one run of four routers at 1M prefixes with a burst, in MB:

| Edge router | Graceful restart, measured and estimated | Nonstop routing |
| --- | --- | --- |
| 4 full and 54 partial feeds | 558 and 562 | 967 and 921 |
| 58 full feeds | 1,295 and 1,204 | 1,994 and 2,204 |
