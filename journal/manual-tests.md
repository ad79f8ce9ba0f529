# Running the manual as printed

Three runbooks had never been run on a router, and nothing checked the other pages' configs and commands. A tutorial also needed a
network that a reader can build without root.

## Options

| Option | Result |
| --- | --- |
| Copy each page's commands into a Go test or a txtar script | Not built. The copy can pass while the page is wrong. |
| Run each command in a process of its own, in the namespaces of `test/testbed`, as the test of `docs/daily-jobs.md` does | Not chosen. It needs root, so the reader and the test would have different networks, and `export`, `&` and `exit` would have no effect. |
| Write the page's lines to one bash, each followed by an `echo` of its status | Chosen. Bash reads a pipe one byte at a time, so the shell that the network's script opens reads the following lines, and the page needs no markup for the test. |

The networks are shell scripts in `examples/networks`, and the tests run them as the user `nobody`. FRR 8.4 starts in a user namespace with
`--user root` once a private `/etc/group` puts root into `frrvty`, and `/run`, `/etc/frr` and `/var/tmp` are private.

The output in a `console` block must match, except for times, versions and `...`. Only queries are repeated until they match.

The seven tests take 4 to 41 s each. Each passed 10 of 10 runs, with two test processes at once on 4 shared CPUs and a load average above 100.
Two deliberate faults made them fail: the tutorial without nonstop routing (FRR: `dropped 1`), and a blackhole of 50 ms during the maintenance.

## What the runs found

| Finding | Change |
| --- | --- |
| A merge that removed a drained interface was refused, although the runbook says to drain first: the merged text still had the key `drain`. | A merge without that key now keeps the drains as a whole file does, through `KeepDrain`. |
| A merge of `drain: null` reported "No changes", because `KeepDrain` restored what it had removed. | A merge that has the key decides the drains. |
| `show fib ADDRESS` misaligned any port name above 16 characters, as most on Ethernet are, and left the port of the `default_originate` entry blank. | It aligns them and prints `-`. |
| "No route has the mark `x`" was wrong for an FRR customer, which sends the router's routes back. | The page explains `loop detected`. |
| An eBGP next hop on no link of the router is `next hop unreachable`, not "not on the neighbor's link". | The page gives both causes. |
| FRR 8.4.4 did not show the shutdown message of a Hard Reset. BIRD does. | The page says so. |

One of the first eight runs of the tutorial had a flap of the customer's session, with "BFD down". Delaying BGP by 3 s reproduced it. FRR's debug log
showed the cause: when BGP is first established, `bgpd` replaces its BFD session, which had no local address, and takes the new one's Down for a failure.
It is harmless unless BFD was Up first. The guess that `update-source` avoids it was wrong. The tutorial's customer runs no BFD, and the runbook names the flap.

The static check found no wrong command, flag or field among 508 commands and 33 YAML blocks. It validates a whole config fully, but only decodes
a fragment, which may name policies that it does not define. It does not check the values of flags.
