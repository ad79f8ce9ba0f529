# Long prefix lists bypass the YAML library

A model designed and wrote this, in b2dd3348 and c2bb4965.

## Problem

With 500,000 prefix ranges in the config, a commit of one changed line took 6 to 8 s. The YAML library needs microseconds for each item,
and a commit parses the text in several processes. The target was 1 s.

| Option | Cost |
| --- | --- |
| The router reads list files by itself | A revision would depend on files that differ between the processors, and a rollback would not restore them. |
| Lists as objects of their own in the config store | A second kind of durable state, with its own rules for an old or empty disk |
| Another YAML parser | Two grammars that must agree on every committed config |
| **Cut runs of ranges from the text, and parse them directly** | A scanner that does not know YAML can be wrong. |

Each run is replaced by a random marker. The result counts only if the library finds every marker as an item of a prefix list. After any
doubt or error the whole text is parsed, so messages keep their line numbers. `{file: NAME}` is inlined by the command, so a revision is still one text.

## Measurements

500,000 ranges and 200 neighbors with passwords, on 14 cores, three runs each:

| Commit | Seconds |
| --- | --- |
| One changed line | 0.96, 0.90, 0.89 |
| Lists from files, one entry changed | 1.13, 1.08, 1.07 |
| One unsorted list of 500,000, one entry changed | 1.63, 1.04, 0.98 |

The faster parser alone was not enough: commits took 1.3 to 2.7 s on three busy cores. The size check rewrote a config that has passwords and
parsed it again, and the two processors compiled one after the other. c2bb4965 removed both. What remains is mostly JSON: 110 ms for the
request's body and 190 ms for the layout that the standby gets. The last two rows miss the target.

## The second pass

A trace of one commit showed a serial chain: the request's JSON, the parser and then the size check, the active processor's disk, the standby's disk,
and only then the standby's parser and compiler. Each row has two runs of three commits, alternately, on 8 cores of a busy machine.

| Build | 200 lists | From files | One unsorted list |
| --- | --- | --- | --- |
| Before | 0.89 to 1.01 s | 0.98 to 1.83 s | 0.95 to 1.15 s |
| A sort by buckets, the size check beside the parser, and buffers that are allocated once | 0.77 to 1.02 s | 0.84 to 0.99 s | 0.98 to 1.13 s |
| Also 7e70727d: the standby compiles while both disks write | 0.68 to 0.98 s | 0.66 to 0.82 s | 0.75 to 0.99 s |

The first three changes were not timed apart. A first attempt kept the parser's sizes in `config.Router` to spare the second scan, but equal configs then compared as different.
At 60 x 1M under churn, half of the commits still take 1.02 to 1.15 s. The request's body stays with `encoding/json` (90 ms), whose limit of nesting protects the processor.
The remaining step is to send and store only the changed part of a text.
