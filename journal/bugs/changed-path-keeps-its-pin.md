# End-of-RIB deleted routes whose installed path had got worse

**Problem.** A model that tested the router wrote `router/TestWorsenedPathInRecovery`. While both processors restarted, a customer
marked its first link's routes `no-export`. Recovery mode kept each prefix on the source that resent it, although the second link had
resent a better path. The provider's own marker was the last one pending, so it got End-of-RIB before the full selection, and deleted
100 of 100 routes. Release 0.5.0 does the same.

| Option | Verdict |
| --- | --- |
| Send End-of-RIB only after the full selection | Not run. Two adjacent restarts would wait for each other. |
| Run the full selection before that End-of-RIB | Not run. It ends the hold on withdrawals, and shows every neighbor choices that the last table may undo. |
| Keep the source only of an unchanged path | Kept |

The pin presumes that the path which won before the takeover wins again. That holds only for the same path. One whose attributes differ
from the card's fingerprint, the mirror's, or the route that was resent first, now enters the decision process like a withdrawal.

**Limit.** The cards keep 14 bits of a fingerprint, so one changed attribute set in 16,384 still looks unchanged until the full selection.

`rib.TestHeldWithdrawalWaitsForTheFullSelection` used the bug to make a withdrawal wait. It now uses an export commit.
