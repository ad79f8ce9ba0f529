# Beside a late card, a withdrawn path returned and another withdrawal waited

**Found by** a model that tested 00381d8b. Both were [known limits](../late-card-frozen-prefixes.md).

**Symptom.** A neighbor withdrew a prefix, which moved to a second neighbor. The processor died before the standby had that input, and the first neighbor's card
was late. When the second neighbor withdrew the prefix too, that took 1.8 s. When its card died instead, the first neighbor's withdrawn path was advertised again.

**Cause.** A frozen prefix could only stay as it was, or be selected from all paths, the outdated one included.

**Fix.** The invariant is that the late neighbor's older path is never selected for a prefix that its missing input may have changed. The mirrored entry
often tells enough about its real path:

| The last entry of the previous processor | The successor |
| --- | --- |
| Equals the standby's selection, as did each of its unconfirmed changes | Has no reason to doubt the path, and freezes nothing. |
| Had no other path | Selects without the late neighbor, at once. |
| Has a backup from a third neighbor, which is now the best | Selects that. |
| Has its backup on the late neighbor's port, and loses its own path | Moves the packets there. The neighbors get the replacement when the card answers. |
| Expires, or loses its port or its rules without such a backup | Selects without the late neighbor, even if that withdraws a live route until the card answers. |

The second and third rows do not apply while a commit is unfinished. If the connection ends without its input, the older paths stay omitted until they are resent or swept.

We rejected selecting without the late neighbor in every case. It is simpler, but withdraws a reachable prefix whenever that neighbor has the only other path.

**Wrong guesses,** each of which the event `crash-beside-late-card` showed in about 1 of 1,500 seeds:

| We assumed | But |
| --- | --- |
| An entry that moves to the late neighbor's port can name it as the source. | That neighbor was then presumed not to hold the old route, and kept it for ever. |
| After that move, the new backup is better than the late path. | It was only the next one. |
| A backup tells the order of the paths. | Only under the revision that has selected it. |
| A reader that has reached the end of the late input has imported it. | A closed session discards its input, which released the prefixes. That fault was older. |

By reading, a selection could also take a path for resent although it had read the cell before the import.

**Limits.** If the entry has no usable backup and the late neighbor may have a path, a withdrawal still waits for the card. The successor cannot know whether the right
message is a withdrawal or that path. Seed 13000687 with that event shows a related fault that is not fixed. The router was not ready, an absent neighbor had reconnected, and only
the late card had that record, so the successor advertised the neighbor's stale path again.

**The simulator** has had no permission for a replaced path since `693f3b34`. It now permits the omission of a neighbor's path for a prefix that has just
changed, until it is resent, if its connection has ended shortly before or while its card was late. The router used to select the older path there, which is often still right.
The first form of that permission covered all of the neighbor's paths, which a reviewing model found too wide.

**Cost.** None without a late card, except for one test of a flag for each contender.

**Tests.** `record/TestWithdrawnPathOnLateCardStaysWithdrawn`, `record/TestLateCardDelaysNoOtherWithdrawal` and `rib/late_kept_test.go`. There,
`TestAbandonedLateInputKeepsOnlyItsOwnEntries` had required both faults, and `TestReplacedLatePathDoesNotReturn` packets toward the withdrawn path. Both now require the opposite.
