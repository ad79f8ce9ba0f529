// Package isis encodes and decodes the PDUs of level 2 IS-IS on point-to-point links (ISO 10589, RFC 1195).
//
// It covers wide metrics (RFC 5305), IPv6 (RFC 5308), hostnames (RFC 5301), the three-way handshake
// (RFC 5303), HMAC-MD5 (RFC 5304) and the TLVs that a purge may carry (RFC 6233). Package packetsocket has the Ethernet framings.
//
// [Decode] accepts or rejects a PDU as a whole, and skips the TLVs that it does not know. A decoded [LSP] keeps
// its bytes, and flooding sends those, so unknown TLVs and the originator's digest survive.
package isis
