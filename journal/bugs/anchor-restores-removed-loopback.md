# A removed loopback address stayed in the kernel

**Found by** a model, in a repeated run of `TestRemovingISISWithdrawsItsRoutes`.

**Symptom.** After a commit had removed IS-IS, the loopback addresses stayed on `lo` in 15 of 208 runs, four at a time.

**Cause.** Only the card in the lowest slot removed them, but an anchor adds them whenever it applies its settings. By reading, it applied the old settings once more, for a change of the anchors, after that removal.

**Fix.** Every card removes the addresses that its previous settings had and its new ones lack. 256 runs then passed.

**Test.** That one, which shows the race in about 1 run of 14.
