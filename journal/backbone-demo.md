# A backbone that a user can try in one command

A model designed, wrote and tested this.

## Problem

Ethernet and IS-IS could be seen only in tests that need root, iproute2 and other vendors' daemons. A user who wants to know whether
a takeover loses a packet should need none of those, and should not have to trust the router's own report.

## Options

| Option | Assessment |
| --- | --- |
| A scenario of the lab | Its links are tunnels on loopback, and its iBGP runs beside them. It has no Linux host to ping from. |
| A script around `ip netns`, as in the tests | It needs root and several programs, and an interrupted run leaves named namespaces behind. |
| **A child process in a user namespace, which builds unnamed network namespaces through netlink** | Chosen. It needs no root and no other program, and the namespaces end with the process. |

The demo is a child because a process with several threads cannot enter a user namespace.
Loss is counted at the hosts' sockets, and closed BGP connections in the kernel's table. Only the adjacencies, the LSPs and the
recovery time come from the routers.

## What it gives up

- BFD is 300 ms instead of 50, since five routers may share two cores. The cut is therefore a loss of carrier, and not a silent one.
- The only BGP prefixes are the six subnets of the hosts. `nsfr bench repair` has the full table and the silent failures.
- The script that enters a namespace needs `sh` and `nsenter`. A SIGKILL of the child leaves its directory behind.

## Results

`TestDemoNeedsNoRootAndLeavesNothingBehind` runs it as the user `nobody`, without a `PATH`. It passed 15 of 15 times on two cores, in about
25 s each. In 12 of those runs, two demos and a busy loop shared the cores. No takeover lost a packet. The worst cut lost 8 packets, in an
outage of 13 ms.
