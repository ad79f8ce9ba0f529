# A takeover could reset a neighbor that was within `maximum_prefixes`

**Found by** reading, in the project's own records. A unit test confirmed it. It was not reproduced on a running router.

**Symptom.** A neighbor near its limit replaces prefixes while a standby copies its paths. The standby drops the session, or a successor sends it a maximum-prefix Cease.

**Cause.** A copy is newer than the offset from which the input is replayed. During the replay the table holds both the old prefixes and their replacements.

**Fix.** A standby does not enforce the limit. A successor checks it after the replay and before the promotion.

**Cost.** An excess that ends within the input of a takeover goes unnoticed. Time was not measured.

**Test.** `rib.TestReplayOverANewerCopyMayExceedMaximumPrefixes`.
