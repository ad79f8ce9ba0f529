# A neighbor that closed during a slow takeover got a late deadline

**Symptom.** The simulator starved a successor, and a neighbor restarted meanwhile. Its stale routes stayed 5.3 s past the grace period, against P5.

**Cause.** The card had read the close, but still held the connection for the successor. That one continued the session, which cleared the deadline of the
recovery. It then read the end of the input, and started a whole grace period from that moment.

**Fix.** The card records when it read the end of each connection, and its answer to an inspection gives the age. The session counts the grace period and the
Restart Time from then. An age needs no common clock.

**Rejected by reading.** The deadline of the recovery could bound the new one. But a neighbor that really closes just after a takeover would then lose part of its grace period.
