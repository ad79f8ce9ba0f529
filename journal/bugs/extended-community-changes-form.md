# An extended community in hexadecimal was sent with other bytes

**Found by** a model that read 00381d8b, and shown with BIRD by another.

**Symptom.** `add_extended_communities: [0x0202000000640064]` was sent as `0x0002006400000064`, which a neighbor's match for the former misses.

**Cause.** The config holds a community as its fields, in which the two-byte and four-byte forms of a route target are equal, and wrote the shorter form.

**Fix.** A hexadecimal value whose fields would give other bytes keeps its type, for additions and for the diff. Matches and removals still take both forms.
Dropping that equality for hexadecimal values was simpler, but would have let a committed `reject` term pass routes.

**Test.** `TestHexadecimalExtendedCommunityIsSentUnchanged`.
