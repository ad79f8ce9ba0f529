# Twelve takeovers on three CPUs

**Problem.** `scenarios/long/takeover-wave.yaml` kills 12 of 25 active processors during a burst that continues. The router at which the burst
enters could not load a standby in 240 s, since each copy was overrun.

**State.** On a less busy host it passed once in each mode. With nonstop routing all 717 sessions continued, every promise held and the fleet recovered in 55 s. With graceful
restart and [chunk slots](slow-core.md) it recovered in 122 s, and one session missed its grace period. The fast paths then took 25% of the three CPUs.

The runs below are earlier, on a 32-vCPU guest whose other cores had varying work. They are single runs and did not alternate, so they show causes rather than gains.

## Where the CPUs go

| Work, in the worst run | Share of the 3 CPUs |
| --- | --- |
| Fast paths: BFD, probes and repeated heartbeats | 45% |
| Heartbeats between processes | 17% |
| Go's monitor threads and scheduler | 16% |
| The lab's status requests | 4% |

The cards alone took 1.4 to 2.4 cores, depending on the host's load. [The constant cost](fleet-density.md#the-constant-cost-of-25-routers) thus decides
the result: the passing run had the lowest. `SCHED_BATCH` for the slow paths left an extra busy process 5.1% of the CPUs, against 5.8 and 2.9% without it.

## Runs with nonstop routing

Each row includes the ones above it.

| Change | Cores of the cards | Result |
| --- | --- | --- |
| The standby gets its input between the copies of a round, every 2 s | 2.0 to 2.4 | Stopped. Six unplanned takeovers, and BFD failures after one of them. |
| [Heartbeats repeat while a process is starved](heartbeats-under-load.md#beyond-5-s) | 1.5 to 1.6 | Failed. Nine standbys loaded in about 100 s. The last was still loading at 240 s, although we gave it nice 1 for the final 35 s. |
| Both ends of a copy run at nice 5, and three copies wait for their round trips while another decodes | 1.4 | **Passed** with every promise. All 717 sessions continued, nine standbys loaded in 18 to 24 s, and the fleet recovered in 80 s. |
| [No copy of a throttled transfer](mass-link-failure.md#with-a-standby-on-the-same-core) (**kept**) | 1.9 | Stopped. 627 sessions continued, one election took two epochs, and two takeovers took 31 and 74 s. |
| A promotion also runs at nice 5 (`b632c5e`, removed) | 2.0 | Stopped. 517 sessions continued, and five elections took two epochs. |

The rank and the pipeline were not measured apart. Before them, a loading standby had 4.4% of a core and spent a fifth of that on the copy.

## Runs with graceful restart

| Change | Result |
| --- | --- |
| None | Stopped after grace periods had expired. Each recovery had 4% of a core, and none had finished after 170 s. |
| Recoveries at nice 5, and helpers at 11 instead of 15 (not kept) | Worse. After 20 s, starved cards took themselves out of service and signalled BFD Down. |

**Wrong guess, twice.** We expected work with a deadline to gain from a higher rank. But a takeover waits for its cards, so it must not outrank them.
A copy needs little from them. It does outrank other routers' takeovers, which may explain the two slow ones.

## What remains

- A starved card that has no FIB connection for 5 s leaves service, and the processor gives up on one whose handshake takes 15 s. Neither timer discounts the
  wait for a CPU, as the watchdog does. In `long/starved-takeover` at nice 11, the second one lost all eight cards while they swept their expired routes.
- A card closes a protected connection after 1 s, however starved its successor is.
- The scenario allows one epoch for each kill, so an election that needs a second attempt fails it.
- The lab needs about 9 minutes for the cold start with nonstop routing.
