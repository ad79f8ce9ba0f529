# An RTR cache of version 0 was never used, and a BMP station lost AS paths

**Found by** a model that tested 00381d8b.

**RTR.** RFC 8210 section 7 lets such a cache close the connection without an Error Report, and the client fell back only after a report. A close or a reset before
the first PDU now counts too. Each later failure returns to version 1. The cost: a cache of version 1 that closes once in that way is then used with version 0, and so with
the default timers, until the next connection. Test: `TestVersion0CacheThatClosesTheConnectionIsUsed`.

**BMP.** The routes of a neighbor without four-byte AS numbers are sent with four, and without the A flag, which conforms. pmacct takes the size from the OPENs of the Peer Up.
Those are encoded from what was negotiated anyway, and the neighbor's now always has that capability. The cost: a station cannot tell that the neighbor lacks it. Encoding
the routes with two bytes and AS4_PATH would keep that, but needs a second encoding of the stored attributes, and was not tried. Test: `TestBMPStationGetsASPathOfTwoByteNeighbor`.
