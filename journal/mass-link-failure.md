# Thirty links that fail at once

**Problem.** A stall of its host failed about 30 BFD sessions of one reflector. The links returned at once, but the BGP
sessions stayed in OpenConfirm for more than 70 s.

We reproduced it with 30 of 57 full feeds cut for 500 ms during a burst, on a router with one core. The sessions were
still in OpenConfirm after 6 s, and a commit ended with an unknown outcome.

**Wrong guess.** Each flush might wait for a selection pass of its own. They share passes. One pass is simply long: it
rewrites 1M entries on eight cards, which took more than half of the core.

| Change | Result, one or two runs each |
| --- | --- |
| A pass yields its lock between batches | Five commits were acknowledged during the run, instead of one. |
| A flush with no deadline to clear does not wait for the cards | No change. The connection closes 8 ms before BFD fails, which starts a grace deadline. |
| A new session does not wait for the flush, unless that deadline has expired | Every session was Established within the 5 s that the scenario allows. |

The old deadline stays on the cards until they hold the flush. A crash in that time applies it to the new routes, which
errs on the side of P5.

**Not solved.** `scenarios/long/mass-link-failure.yaml` failed both of its runs after the last change. The lab estimates
1.8 cores for its burst, and the router has one.

- In one run, importing the 30 tables again took about 40 s. The last of them reached the FIB more than 5 s after their
  End-of-RIB, which the checker counts against Forwarding and Advertisements. The final tables were right.
- In the other, most sessions learned of the BFD failure 0.8 s late, and the last four flushes ended 2.7 to 3.4 s after
  it. The cause was not traced. Every session was back within 3.6 s.
