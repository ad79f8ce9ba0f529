# A takeover missed a change of attributes with an equal CRC-32C

**Found by** reading the project's own [record of the design](../attribute-fingerprints.md).

**Symptom.** A route's communities change just before a takeover, and both versions have the same checksum. The neighbors keep the old ones.

**Cause.** A successor takes equal fingerprints for equal attributes. CRC-32C is linear: two lists that differ by its generator polynomial collide.

**Fix** (`e5e6392`). A fingerprint is 64 bits of SHA-256. A neighbor that searches 2^32 attribute sets can still find a collision, which affects only its own route.

**Mistake.** The mirror's entry grew to 24 bytes, but `paged.Array` needs a power of two. We had run the RIB's tests and not the takeover simulation, which panicked. The entry is now padded to 32 bytes.

**Cost.** 16 more bytes for each prefix on the standby, and 4 for each best path and FIB change. The journals' limits grow from 8 to 12 MiB on a card, and from 48 to 64 MiB on the processor. In three alternations on a busy machine, `BenchmarkFullTable/import-policy-change` took 121, 122 and 107 ms before, and 175, 102 and 170 ms after.

**Test.** `rib.TestPromotionSendsAChangeThatKeepsTheChecksumOfTheAttributes` uses such a pair.
