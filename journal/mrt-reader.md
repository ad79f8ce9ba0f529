# Reading MRT dumps

**Problem.** The emulators replay real dumps with their attributes in wire form, and no file may be misread silently.

The reader uses the router's own attribute parser instead of GoBGP's MRT package, which decodes each attribute into objects that would have to be encoded again. That option was not measured. All 21 public test dumps, with 2.8M routes, read in 1.7 s. Tests compare the peer, prefix, AS path and next hop of every route in 11 of them with `bgpdump`.

- **ADD-PATH under plain subtypes.** BIRD 1 writes this, and `bgpdump` reads 24 and 32 wrong prefixes from two such files. Only the peer's OPEN is recorded, so its offer does not prove that ADD-PATH was negotiated. The reader follows the subtype, unless the peer offered ADD-PATH and the plain reading is invalid or repeats the default route. It finds 14 routes in each file, and notes the departure.
- **AS 0.** The table transfer of 2015 first gave 577,733 announcements instead of 577,737. One UPDATE with four prefixes has AS 0 in its path, which the router treats as a withdrawal. The summary now counts them as recorded, the visitor gets withdrawals, and a note says so.
