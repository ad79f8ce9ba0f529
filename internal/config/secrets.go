package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/platform/yamlfile"
)

// Redacted replaces each password in output. In a commit it means "keep the
// current password", so that the output of `config show` can be committed.
const Redacted = "<redacted>"

const passwordKey = "password"

// Redact returns text without its passwords. It keeps comments, except those
// that could hold a password or its end.
func Redact(text []byte) ([]byte, error) {
	hasKey := bytes.Contains(bytes.ToLower(text), []byte(passwordKey))
	// Only an escape can spell the key in another way.
	if !hasKey && !bytes.ContainsRune(text, '\\') {
		return text, nil
	}
	return rewriteText(text, func(text []byte) ([]byte, error) { return redactText(text, hasKey) })
}

// redactText takes whether the text spells the key of a password.
func redactText(text []byte, hasKey bool) ([]byte, error) {
	document, err := yamlfile.Parse("config", text)
	if err != nil {
		return nil, err
	}
	// The tree lacks some comments, such as one after "{", so it cannot show that text is safe.
	if !redactNode(document.Root) && !hasKey {
		return text, nil
	}
	return document.Rewrite()
}

// maxRedactedSize leaves room for the passwords that RestoreSecrets inserts.
const maxRedactedSize = yamlfile.MaximumSize - 1<<20

// IsRedactedSizeSafe reports whether a bound shows that CheckRedactedSize accepts text. It builds no syntax tree of the prefix ranges.
func IsRedactedSizeSafe(text []byte) bool {
	// safeSize stays below maxRedactedSize with every byte escaped and every entry indented.
	const safeSize = 4 << 20
	if len(text) <= safeSize {
		return true
	}
	a := abridgeText(text)
	return a != nil && len(a.text)*(maxRedactedSize/safeSize+1)+a.getMaxRunSize() <= maxRedactedSize
}

// CheckRedactedSize returns an error if the result of Redact, whose layout can be longer than
// that of text, would be too large to commit. Errors call the file name.
func CheckRedactedSize(name string, text []byte) error {
	redacted, err := Redact(text)
	if err == nil && len(redacted) > maxRedactedSize {
		return fmt.Errorf("%s: the config has %d bytes as `config show` prints it, the limit is %d MiB",
			name, len(redacted), maxRedactedSize>>20)
	}
	return err
}

// visitPasswords calls visit for each password below root that is not empty.
// entry is value itself or an alias of it.
func visitPasswords(root *yaml.Node, visit func(key, entry, value *yaml.Node)) {
	yamlfile.VisitNodes(root, func(node *yaml.Node) {
		for key, entry := range yamlfile.IterateEntries(node) {
			if value := cmp.Or(entry.Alias, entry); strings.EqualFold(key.Value, passwordKey) && value.Kind == yaml.ScalarNode && value.Value != "" {
				visit(key, entry, value)
			}
		}
	})
}

// redactNode reports whether it has changed anything below root.
func redactNode(root *yaml.Node) bool {
	aliasTargets, passwordLines := yamlfile.FindAliasTargets(root), findPasswordLines(root)
	var passwords []string
	visitPasswords(root, func(_, _, value *yaml.Node) {
		if value.Value != Redacted {
			passwords = append(passwords, value.Value)
		}
		if !aliasTargets[value] { // An unused anchor is the start of the password.
			value.Anchor = ""
		}
		setScalar(value, Redacted)
	})
	return redactComments(root, passwords, passwordLines) || len(passwordLines) > 0
}

// redactComments replaces those that mention one of passwords, or end one of passwordLines. It reports whether there are any.
func redactComments(root *yaml.Node, passwords []string, passwordLines map[int]bool) (isChanged bool) {
	yamlfile.VisitNodes(root, func(node *yaml.Node) {
		for _, comment := range []*string{&node.HeadComment, &node.LineComment, &node.FootComment} {
			if *comment != "" && (comment == &node.LineComment && (passwordLines[node.Line] || passwordLines[getLastLine(node)]) || mentionsPassword(*comment, passwords)) {
				*comment, isChanged = "# "+Redacted, true
			}
		}
	})
	return isChanged
}

// RedactFormerPasswords returns text, whose config is candidate, without the comments that
// repeat a password which only committed has. Redact could no longer recognize them.
func RedactFormerPasswords(text []byte, candidate, committed *Router) ([]byte, error) {
	current := candidate.listPasswords()
	former := slices.DeleteFunc(committed.listPasswords(), func(password string) bool {
		_, isCurrent := slices.BinarySearch(current, password)
		return isCurrent || !bytes.Contains(text, []byte(password))
	})
	if len(former) == 0 {
		return text, nil
	}
	return rewriteText(text, func(text []byte) ([]byte, error) {
		document, err := yamlfile.Parse("config", text)
		if err != nil {
			return nil, err
		}
		redactComments(document.Root, former, nil)
		return document.Rewrite()
	})
}

// redactPasswordLines returns text without the comments that end the line of a password.
func redactPasswordLines(text []byte) ([]byte, error) {
	document, err := yamlfile.Parse("the committed file", text)
	if err != nil {
		return nil, err
	}
	if !redactComments(document.Root, nil, findPasswordLines(document.Root)) {
		return text, nil
	}
	return document.Rewrite()
}

func findPasswordLines(root *yaml.Node) map[int]bool {
	lines := map[int]bool{}
	visitPasswords(root, func(key, entry, value *yaml.Node) {
		lines[key.Line], lines[entry.Line], lines[value.Line] = true, true, true
	})
	return lines
}

// listPasswords returns a sorted set.
func (r *Router) listPasswords() []string {
	passwords := []string{r.ISIS.Password}
	for _, group := range r.PeerGroups {
		passwords = append(passwords, group.Password)
	}
	for index := range r.Neighbors {
		passwords = append(passwords, r.Neighbors[index].Password)
	}
	slices.Sort(passwords)
	return slices.DeleteFunc(slices.Compact(passwords), func(password string) bool { return password == "" })
}

// getLastLine returns the line of the last value in node.
func getLastLine(node *yaml.Node) int {
	for len(node.Content) > 0 {
		node = node.Content[len(node.Content)-1]
	}
	return node.Line
}

func mentionsPassword(comment string, passwords []string) bool {
	return strings.Contains(strings.ToLower(comment), passwordKey) ||
		slices.ContainsFunc(passwords, func(password string) bool { return strings.Contains(comment, password) })
}

func setScalar(node *yaml.Node, value string) {
	node.Style = 0
	node.SetString(value)
}

// RestoreSecrets returns text with each Redacted password replaced by that of
// the same neighbor, peer group or protocol in current. Errors call the file name.
func RestoreSecrets(name string, text []byte, current *Router) ([]byte, error) {
	// Only an escape can spell the value in another way.
	if !bytes.Contains(text, []byte(Redacted)) && !bytes.ContainsRune(text, '\\') {
		return text, nil
	}
	return rewriteText(text, func(text []byte) ([]byte, error) { return restorePasswords(name, text, current) })
}

func restorePasswords(name string, text []byte, current *Router) ([]byte, error) {
	var candidate Router
	document, err := yamlfile.Decode(name, text, &candidate)
	if err != nil {
		return nil, err
	}
	var failures []error
	isChanged := false
	restore := func(field path, candidatePassword, currentPassword string) {
		if candidatePassword != Redacted {
			return
		}
		// An alias can share one node between owners whose passwords differ.
		node, _ := document.Find(field)
		if node == nil || currentPassword == "" || node.Value != Redacted && node.Value != currentPassword {
			failures = append(failures, yamlfile.Errorf(field, "%s does not stand for a committed password: write the password itself", Redacted))
			return
		}
		setScalar(node, currentPassword)
		isChanged = true
	}
	restore(path{"isis", passwordKey}, candidate.ISIS.Password, current.ISIS.Password)
	for groupName, group := range candidate.PeerGroups {
		restore(path{"peer_groups", groupName, passwordKey}, group.Password, current.PeerGroups[groupName].Password)
	}
	for index, neighbor := range candidate.Neighbors {
		var currentPassword string
		if existing := current.FindNeighbor(neighbor.Address.WithZone("")); existing != nil {
			currentPassword = existing.Password
		}
		restore(path{"neighbors", index, passwordKey}, neighbor.Password, currentPassword)
	}
	if len(failures) > 0 {
		return nil, document.Locate(errors.Join(failures...))
	}
	if !isChanged {
		return text, nil
	}
	return document.Rewrite()
}
