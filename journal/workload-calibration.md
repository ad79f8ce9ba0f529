# Calibrating the generated workload

Easy data would make every target meaningless, so the generator is tested against figures from public dumps.

| Property | Public data | Generated |
| --- | --- | --- |
| IPv4 prefixes inside another | 50.7% | 52.0% |
| IPv6 prefixes inside another | 56.9% | 56.9% |
| Attribute sets with one prefix | 53.6% | 53.8% |
| Prefixes in a packed UPDATE | 6.25 | 5.9 |

Nesting was the wrong guess. Placing 68% of the prefixes inside a shorter one was expected to leave half of them covered
after collisions, and left 63%. Runs of adjacent prefixes make up for most collisions. A test now compares the share
with the public table.

## Choices

- **Groups are shared by all feeds.** Prefixes of one origin share attributes at every neighbor. Independent groups for
  each feed would scatter each group over many best neighbors and so make exports nearly unpacked. Shared groups also let
  the checker select once for each group. Real feeds lie in between; `--rib-file` runs those.
- **Path length is a shared origin distance plus a detour for each feed.** With independent lengths, the shortest of 60
  would almost always be 2.
- **A withdrawn route is restored from a queue.** If only a later draw of the same route restored it, the tail of the
  Zipf distribution would stay withdrawn, the table would shrink, and a memory leak could hide in an hour of churn.
- **Half of the groups never change.** Any UPDATE or lost probe for them is the router's doing, with no model needed.
- **Update dumps are replayed at a chosen rate**, not at their recorded times. The public ones peak at 114 to 3,708
  changes/s, apart from a table transfer.
