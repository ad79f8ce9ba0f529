# Probes between cards

## Problem

Cards judged each other by heartbeats, which use TCP and the slow path. That was wrong in both directions.

- With only UDP dropped between two cards, every packet on that path was lost, and nothing was counted.
- Beside 128 busy threads on each of two CPUs, a starved card kept repeating a heartbeat that named a processor which had timed
  out. Two healthy cards concluded that they alone had lost it, and signaled BFD Down: 4 false failures in 25 s.

## Options

| Option | Result |
| --- | --- |
| Periodic probes between all cards | Not built. 56 paths at 10 a second would add about 140 wakeups a second to a card that has about 30. |
| A probe and a reply on each path that carries packets | Built first, in the same commit as the detour. A fabric socket that drops most of a flood drops the probes too, and the detour then adds load (by reading). |
| The receiver replies to a stream of packets, and the sender probes only if replies stop (**chosen**) | No cost on an idle path, and one datagram in about 260 ms on a busy one. The detour began 0.73 s after a cut (one run). |

Rounds are counted and not timed, so a descheduled card blames no other.

## Evidence about the processor

A reply also says whether its sender follows a processor. A plain flag would be as outdated as the heartbeat. So the slow path
must renew it every 400 ms while the card is probed, and a card counts only after 8 such replies in a row. A card leaves service
for lack of a processor or of its FIB stream only with such a confirmation, and forwards to any card whose fast path answers. The
starved run then had no BFD failure (one run).
