# Each backbone test is a job, and CI tests the build that ships

A model did this at the start of the round of fixes after 00381d8b.

## Problem

Testers wrote 35 tests of open bugs for `test/backbone`. That package was one CI job without expected failures, so one open bug would fail every run.
CI also built the router with cgo, and the package without it. The two differ in who creates threads, in the size of the system stack and in the signal setup.

| Option | Verdict |
| --- | --- |
| `t.Skip` in each test of an open bug | The tests would rot, and nothing would report a fix. |
| A second list, which the package reads | Go has no way to turn a test's failure into a pass from inside. |
| **The black-box runner starts each test as a job** | One list of expected failures, and the packing by cost |

Each test now gets its own network, mount and PID namespaces, and copies one prebuilt binary. The 109 tests took about 7 minutes on 4 CPUs with
compilers beside them: 74 passed and 35 failed as expected.

`unit` keeps cgo because it is the README's command, and `race` needs it. Every other stage sets `CGO_ENABLED=0`.

## The testers' tests

Four of them were adapted to the shared speaker of 565630da by renaming. `TestEveryRouteResentWithNoExportIsWithdrawn` waits for a second session by its
count of disconnections, because that speaker records no time of establishment.
