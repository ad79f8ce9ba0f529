# The default CI omits the audit's expiry scenarios

**Found in** the project's own records. **It is still open.**

**Attempt** (`e6f6e23`). The six scenarios ran in both modes, each job on 8 CPUs beside three others, and the short audit ran that way too.
In the one run, at `422da6d`, 3 of the 12 expiry scenarios and 4 of the 28 short ones failed P1: probes were delayed by up to 72 ms.
Every other verdict held. The guest showed 10 to 17% steal time soon afterwards. That is
the likely cause, but the audit records no stalls, so a fault of the router is not ruled out. The two jobs also took 9 minutes each, which put CI over 35 minutes.

**Now.** They are the stage `expiry`, outside the default, with unchanged limits. The short audit has the machine to itself again.

**What is left to try.** Run `expiry` alternately with release 0.4.0 while recording steal time, and trace each delay that has no stall.
