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

// KeepRevocations returns text, whose settings are earlier, without the rights that committed has revoked. A token
// that committed has replaced under the same name gets the new hash, so that its holder keeps access.
func KeepRevocations(text []byte, earlier, committed Management) ([]byte, error) {
	var items []any
	for _, token := range committed.ListRevoked(earlier) {
		current, exists := committed.FindToken(token.SHA256)
		if index := slices.IndexFunc(committed.Tokens, func(other Token) bool { return other.Name == token.Name }); !exists && index >= 0 {
			current = committed.Tokens[index]
			_, isUsed := earlier.FindToken(current.SHA256)
			exists = !isUsed
		}
		if !exists {
			items = append(items, map[string]any{"name": token.Name, "delete": true})
			continue
		}
		if token.SHA256 = current.SHA256; current.Role == RoleRead {
			token.Role = RoleRead
		}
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
