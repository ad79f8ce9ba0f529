package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// MaximumTokenCount limits Management.Tokens.
const MaximumTokenCount = 1000

// Management configures remote access to the API.
type Management struct {
	// Listen is the router's one API endpoint, which a takeover does not move. It may be invalid, for none.
	Listen netip.AddrPort `json:"listen,omitzero" yaml:"listen,omitempty"`
	Tokens []Token        `json:"tokens"          yaml:"tokens,omitempty"`
}

// Equal reports whether the settings are the same, in the same order.
func (m Management) Equal(other Management) bool {
	return m.Listen == other.Listen && slices.Equal(m.Tokens, other.Tokens)
}

// Token is a named API credential. The config holds only its hash.
type Token struct {
	Name   string    `json:"name"   yaml:"name"`
	Role   TokenRole `json:"role"   yaml:"role"`
	SHA256 TokenHash `json:"sha256" yaml:"sha256"`
}

// TokenRole is the set of requests that a token authorizes.
type TokenRole string

// The roles. RoleRead changes nothing.
const (
	RoleRead  TokenRole = "read"
	RoleAdmin TokenRole = "admin"
)

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (r *TokenRole) UnmarshalText(text []byte) error {
	*r = TokenRole(strings.ToLower(string(text)))
	if *r != RoleRead && *r != RoleAdmin {
		return fmt.Errorf("%q is neither read nor admin", text)
	}
	return nil
}

// TokenHash is the SHA-256 digest of a token.
type TokenHash [sha256.Size]byte

// HashToken returns the digest under which a config names token.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// String returns the digest in hexadecimal.
func (h TokenHash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h TokenHash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Its error omits text, which may be the token itself.
func (h *TokenHash) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("expected the %d hexadecimal digits of the token's hash, as `nsfr token create` prints them",
			hex.EncodedLen(len(h)))
	}
	copy(h[:], decoded)
	return nil
}

var tokenNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._@-]*$`)

// CheckTokenName returns an error unless name can identify a token in the config history.
func CheckTokenName(name string) error {
	const maximumLength = 64
	if len(name) > maximumLength || !tokenNamePattern.MatchString(name) {
		return fmt.Errorf("token name %q is not a word of 1 to %d letters, digits, or the characters . _ @ -", name, maximumLength)
	}
	return nil
}

func (v *validator) checkManagement() {
	field, management := path{"management"}, &v.router.Management
	if management.Listen.IsValid() && v.checkEndpoint(field.With("listen"), management.Listen) {
		v.checkListenAddress(field.With("listen"), management.Listen)
	}
	tokenCount := len(management.Tokens)
	v.require(tokenCount <= MaximumTokenCount, field.With("tokens"), "has %d tokens, but the limit is %d", tokenCount, MaximumTokenCount)
	isNameUsed, nameByHash := map[string]bool{}, map[TokenHash]string{}
	for index, token := range management.Tokens {
		field := field.With("tokens", index)
		nameError := CheckTokenName(token.Name)
		v.require(nameError == nil, field.With("name"), "%v", nameError)
		v.require(!isNameUsed[token.Name], field.With("name"), "another token has the name %q", token.Name)
		v.require(token.Role != "", field.With("role"), "is required: read or admin")
		if v.require(token.SHA256 != TokenHash{}, field.With("sha256"), "is required") {
			owner, isUsed := nameByHash[token.SHA256]
			v.require(!isUsed, field.With("sha256"), "is also the hash of token %q", owner)
			v.require(token.SHA256 != HashToken("") && token.SHA256 != HashToken("\n"), field.With("sha256"),
				"is the hash of an empty token")
		}
		isNameUsed[token.Name], nameByHash[token.SHA256] = true, token.Name
	}
}

func (v *validator) checkListenAddress(field path, listen netip.AddrPort) {
	chassis := &v.router.Chassis
	v.require(!listen.Addr().IsMulticast(), field, "%s is a multicast address", listen.Addr())
	for index, first := range []netip.AddrPort{chassis.API, chassis.Fabric} {
		count := processorCount + chassis.CardCount
		if chassis.HasMachines() {
			first, count = netip.AddrPortFrom(chassis.Machines.Cards, first.Port()), count+1 // The gateway runs beside the cards.
		}
		sharesAddress := listen.Addr().Unmap() == first.Addr() || listen.Addr().IsUnspecified() || first.Addr().IsUnspecified()
		offset := int(listen.Port()) - int(first.Port())
		v.require(!sharesAddress || offset < 0 || offset >= count, field,
			"%s overlaps the %d ports of chassis.%s from %s", listen, count, []string{"api", "fabric"}[index], first)
	}
}
