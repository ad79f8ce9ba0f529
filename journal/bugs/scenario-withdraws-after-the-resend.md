# A scenario sometimes missed the overlap that it requires

**Found by** the project's CI at `1b18712`. `f2-no-graceful-restart` held every promise, but only 54 prefixes changed during the recovery, and it requires 100.

**Cause.** Nothing ordered its withdrawals before the end of the resent tables. The step that kills the processor took 35 ms, and all tables had been resent after 28 ms. In a passing run those times were 27 and 126 ms.

**Fix.** One of the six transits reconnects after 200 ms. That is a margin and no strict order, but churn alone then changes about 400 prefixes.

**Failed attempt.** A model that had not written the change rejected the delay alone as weaker: P3's 5 s start at the last End-of-RIB, so the router gained 0.2 s. Its bound of 4.75 s on `convergence_seconds` takes that back.

**Test.** `scenarios/f2-no-graceful-restart.yaml`.
