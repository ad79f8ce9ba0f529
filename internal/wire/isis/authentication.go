package isis

import (
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"fmt"
	"slices"
)

const (
	authenticationHMACMD5 = 54
	digestSize            = md5.Size
	authenticationTLVSize = tlvHeaderSize + 1 + digestSize
)

// purgeTLVs lists what an authenticated purge may carry (RFC 6233 section 3).
var purgeTLVs = []byte{tlvInstanceID, tlvAuthentication, tlvPurgeOriginator, tlvHostname}

// computeDigest follows RFC 5304 section 2: the digest counts as zero, as do an LSP's lifetime and checksum.
func computeDigest(data []byte, digestOffset int, key string) []byte {
	data = bytes.Clone(data)
	clear(data[digestOffset:][:digestSize])
	if GetType(data) == TypeLSP {
		clear(data[lifetimeOffset:][:2])
		clear(data[checksumOffset:][:2])
	}
	hash := hmac.New(md5.New, []byte(key))
	hash.Write(data)
	return hash.Sum(nil)
}

// verifyDigest checks the first HMAC-MD5 TLV of data, which ends with tlvs. An empty key accepts every PDU.
func verifyDigest(data []byte, tlvs tlvSequence, key string) error {
	if key == "" {
		return nil
	}
	// The digest does not cover the lifetime, so anyone could otherwise turn a captured LSP into a purge.
	isPurge := GetType(data) == TypeLSP && readUint(data[lifetimeOffset:][:2]) == 0
	digestOffset, end := 0, len(data)-len(tlvs)
	for tlvType, value := range tlvs.all {
		end += tlvHeaderSize + len(value)
		if isPurge && !slices.Contains(purgeTLVs, tlvType) {
			return fmt.Errorf("%w: a purge carries TLV %d", ErrAuthentication, tlvType)
		}
		if digestOffset == 0 && tlvType == tlvAuthentication && len(value) == 1+digestSize && value[0] == authenticationHMACMD5 {
			digestOffset = end - digestSize
		}
	}
	if digestOffset == 0 {
		return fmt.Errorf("%w: the PDU has no HMAC-MD5 digest", ErrAuthentication)
	}
	if !hmac.Equal(data[digestOffset:][:digestSize], computeDigest(data, digestOffset, key)) {
		return fmt.Errorf("%w: the digest does not match the password", ErrAuthentication)
	}
	return nil
}
