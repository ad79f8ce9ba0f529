# One invalid TLV discarded the whole LSP

**Found by** a model that tested 00381d8b.

**Symptom.** An LSP with a truncated list of addresses was dropped, so the router kept the routes of its previous version and did not flood the new one.

**Cause.** The decoder treated an invalid value like a wrong checksum. RFC 8918 section 4 requires it to ignore only that TLV.

**Fix.** An invalid TLV contributes nothing, not even its first entries, and the LSP is stored and flooded unchanged. A TLV that runs past the
end of the PDU still makes it malformed. Hellos and SNPs are as before, since they are not flooded.

**Tests.** `TestLSPIgnoresOnlyItsInvalidTLVs` replaces `TestInvalidTLVsAreRejectedAndCounted`, which asserted the fault. It has the same inputs, except the one that
`TestInvalidPDUsAreRejectedAndCounted` keeps. Backbone: `TestLSPWithInvalidTLVReplacesItsRoutes`.
