# Connection collisions during a restart

## Problem

After a crash both sides dial. RFC 4724 lets a second connection replace an established one, so the
loser of a collision can look like a second restart. A helper without the N bit then deletes every
route that is still stale. The relay through a line card widens the race, because it can deliver an
OPEN late, from a connection that the neighbor has already closed.

## Options

Two independent rules were tried:

- **Withhold.** Send KEEPALIVE only when every concurrent handshake has delivered its OPEN or
  closed, or after 1 s.
- **Confirm.** Replace an established connection only after OPEN and KEEPALIVE on the new one. The
  starting design replaced it after the OPEN alone.

`TestSimultaneousDialsEstablishExactlyOnce` runs two real sessions that dial each other in virtual
time, with random delays of up to 4 s on each step. A seed fails unless each side establishes
exactly once and never loses that connection.

| Withhold | Confirm | Failed seeds of 500 |
| --- | --- | --- |
| no | no | 111 |
| yes | no | 84 |
| no | yes | 0 |
| yes | yes | 0 |

## Decision

Both rules stay. Withholding was expected to matter most, and that guess was wrong: between two
`nsfr` routers, confirmation alone is enough. Withholding remains for BIRD, FRR and OpenBGPD, which
start a restart as soon as they accept a second connection. Completing an inbound handshake while
our own dial is in flight could trigger that. This benefit is reasoned, not measured. The cost is
1 s for a neighbor that connects to us but drops our SYNs.

## Failures found with real daemons

- A graceful clear toward BIRD withdrew all 4,000 of its routes. BIRD had not restarted, so it
  reconnected with F clear, and the helper rule swept them. After a local clear, an OPEN with R clear
  now keeps the routes until End-of-RIB.
- A restarted FRR 8.4.4 made its second neighbor lose 1,766 of 2,000 routes for a moment. The 234
  that stayed fill 39 UPDATEs, which suggests that End-of-RIB overtakes a full update-group queue. A
  separate outbound route map ended it. The cause was not confirmed in FRR's source.
