# Outside loopback, 1 s without CPU time cost the lease

**Found by** the project's own records: the manual promised that a CPU shortage causes no switchover, and stated this exception on another page.

**Symptom.** On a fabric with TLS, an active processor that waited for a CPU for 1 s was replaced.

**Cause.** The high-priority thread [repeats the last heartbeat](../heartbeats-under-load.md), and a TLS record cannot be sent twice.

**Fix.** That thread writes one zero byte between two records instead, under the same rules. No record starts with zero, and a filter beneath TLS removes it. Like a repeated message, it keeps the connection open and refreshes no vote. It is not authenticated, but whoever can write to the connection could already keep it open by trickling a record.

**Not built.**

- A second connection for liveness could outlive a stalled first one.
- Records that TLS ignores: Go accepts only 16 in a row.
- TCP urgent data: a second byte puts an unread first one into the stream.
- Frames sealed with keys exported from TLS would replace the record layer with our own.

**Cost.** Every TLS connection of the fabric parses the record headers of its input once more. Not measured. A process whose runtime hangs is now detected after about 6 s instead of 1 s, as on loopback.

**Tests.** `TestFilterRemovesOnlyTheKeepalivesBetweenRecords`, `TestKeepaliveDoesNotBreakTLS`, and the black-box test `TestStarvedProcessorWithTLS`.
