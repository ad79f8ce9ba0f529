# The cost limit of a policy is 128 units

**Problem.** The tests that bound a delay during a commit used a policy of 64 units, although a commit admitted 256.
At 256, the failover of 100,000 prefixes with 20 feeds took 3.0 to 3.6 s on 4 idle CPUs, against a bound of 3 s. At 64 it took 0.5 to 0.7 s.

The time is arithmetic. Both processors evaluate 380,000 attribute sets against every pattern, and each step of a DFA waits for a table that is not in the first-level cache.

| Option | Verdict |
| --- | --- |
| Advance 32 patterns together, so that the loads overlap | Taken. 256 patterns take 12.6 µs instead of 23.5 µs on a busy machine. The failover only went from 4.7 to 5.9 s to 4.1 to 4.3 s there, which was not enough. |
| Merge patterns into one DFA, filter by digits, or evaluate only the two best paths | Each would make the test's policy cheap, and leave another admitted policy as slow as before. |
| Admit 128 units | Taken. A chain of sanity filters, 1,000 community actions and 1,000 origin terms is still admitted. A stored config above the limit still runs. |

The tests now extend their policy to the limit, and fail if the router admits one unit more.
