package config

import (
	"crypto/subtle"
	"slices"

	"nsfr/internal/platform/yamlfile"
)

// FindToken returns the token with hash.
func (m Management) FindToken(hash TokenHash) (Token, bool) {
	index := slices.IndexFunc(m.Tokens, func(token Token) bool { return subtle.ConstantTimeCompare(hash[:], token.SHA256[:]) == 1 })
	if index < 0 {
		return Token{}, false
	}
	return m.Tokens[index], true
}

// Authorizes reports whether m permits the holder of token everything that its role does.
func (m Management) Authorizes(token Token) bool {
	current, exists := m.FindToken(token.SHA256)
	return exists && (current.Role == RoleAdmin || token.Role == RoleRead)
}

// ListRevoked returns the tokens of earlier that m does not authorize.
func (m Management) ListRevoked(earlier Management) []Token {
	return slices.DeleteFunc(slices.Clone(earlier.Tokens), m.Authorizes)
}

// KeepRevocations returns text, whose settings are earlier, with the tokens of committed. Those that
// only committed has must stay too, because they may have replaced the revoked ones.
func KeepRevocations(text []byte, earlier, committed Management) ([]byte, error) {
	var items []any
	for _, token := range earlier.Tokens {
		if !slices.ContainsFunc(committed.Tokens, func(other Token) bool { return other.Name == token.Name }) {
			items = append(items, map[string]any{"name": token.Name, "delete": true})
		}
	}
	for _, token := range committed.Tokens {
		items = append(items, token)
	}
	change, err := yamlfile.Marshal(map[string]any{"management": map[string]any{"tokens": items}})
	if err != nil {
		return nil, err
	}
	merge, err := Merge(text, "revocations", change)
	if err != nil {
		return nil, err
	}
	return merge.Text, nil
}
