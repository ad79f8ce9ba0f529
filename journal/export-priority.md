# A priority on each change

**Problem.** [Withdrawals at a deadline](late-withdrawals.md) had been made timely by one special case after another.
They applied only to expiries during a takeover, so an ordinary withdrawal still waited behind a table transfer. An
encoded batch could not be cancelled, so routes kept arriving after a policy had rejected them.

**Design.** A change is urgent if the advertised route no longer exists, and otherwise bulk. A stream takes 8 to 128 KiB
at a time, and bulk only while it has nothing urgent.

| Removed | Replaced by |
| --- | --- |
| `isRepair`, `isMissedRepair`, `hasDisplacedBacklog`, and the limit of 65,536 repairs for a late session | One queue, one backlog and one group set for each priority |
| `sendExpiryRepairs`, which interrupted a batch | Every batch is sent in chunks. |
| `HoldExport`, `drainTime`, `sweepTime` and `observeExpiry` | Writes that shrink for a slow reader |
| `expiry.go`: `ExpediteSweeps`, `LoadExpiring`, `selectExpired` and two timed import pauses | Abandoned entries precede all other selection, also while the FIB loads. |
| `hasExpiredRoutes`, with which one expiry released every held withdrawal of its family | Only the expired prefixes are exempt. |
| A set of prefixes for each pending End-of-RIB | The position up to which a stream has sent everything, which the watermark needs anyway |

Outside tests, commit `5666b6b` removed 965 lines and added 2,191, which include [the promotion](promotion.md). The export
has fewer special cases but more code, because it now also cancels, compares and keeps watermarks.

## Cancelling

| Option | Verdict |
| --- | --- |
| Drop an encoded route as soon as a newer one is published | Rejected. A flapping prefix is then never sent to a slow reader, and End-of-RIB would sweep it. |
| Each stream remembers what it has sent ahead | Rejected. Clearing that costs its queue's length for each batch. |
| Drop the whole UPDATE, and encode its other prefixes again | Rejected. Each of 60 streams would encode them alone. |
| Intersect an urgent batch once with each queued bulk batch, and cut those prefixes out of their UPDATEs | Chosen |

Strict priority can starve a transfer while urgent changes alone exceed the reader's rate. We accepted that, because a
bulk batch could otherwise overtake an urgent one, which needs cancelling in both directions.
That [was a bug](bugs/churn-starves-a-slow-reader.md).

## Held withdrawals

They were released when the full selection started. A neighbor that gets only customer routes then lost a prefix
whose customer path was still to be selected. The release now travels behind that selection. Waiting also for each
stream to send everything before it would delay withdrawals by a whole table transfer. Instead, a held prefix is simply
read again.

## Sending only changes

A hash of each exported route would cost 4 MB for each update group, and a collision would leave a wrong route. The
export instead evaluates the previous record, or the previous policy, again and compares the bytes. In a burst of 20,000
changes/s that took 0.006 cores on both processors together. A change of source is always sent.

## The installed backup port

A takeover used to delete an entry whose source failed before any other neighbor had resent the prefix, although the
cards knew a backup port. The entry now becomes an unresolved one of the neighbor on that port. Whether that path was
stale is unknown, so any expiry of the neighbor removes it.
