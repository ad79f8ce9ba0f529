package config

import (
	"bytes"
	"errors"
	"strings"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/platform/yamlfile"
)

// Redacted replaces each password in output. In a commit it means "keep the
// current password", so that the output of `config show` can be committed.
const Redacted = "<redacted>"

const passwordKey = "password"

// Redact returns text without its passwords. It keeps comments, except those
// that could hold a commented-out password.
func Redact(text []byte) ([]byte, error) {
	if !bytes.Contains(bytes.ToLower(text), []byte(passwordKey)) {
		return text, nil
	}
	document, err := yamlfile.Parse("config", text)
	if err != nil {
		return nil, err
	}
	redactNode(document.Root)
	return yamlfile.Marshal(document.Root)
}

func redactNode(node *yaml.Node) {
	for _, comment := range []*string{&node.HeadComment, &node.LineComment, &node.FootComment} {
		if strings.Contains(strings.ToLower(*comment), passwordKey) {
			*comment = "# " + Redacted
		}
	}
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 1 && strings.EqualFold(node.Content[index-1].Value, passwordKey) {
			setScalar(child, Redacted)
		}
		redactNode(child)
	}
}

func setScalar(node *yaml.Node, value string) {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	node.Style = 0
	node.SetString(value)
}

// RestoreSecrets returns text with each Redacted password replaced by that of
// the same neighbor or peer group in current. Errors call the file name.
func RestoreSecrets(name string, text []byte, current *Router) ([]byte, error) {
	if !bytes.Contains(text, []byte(Redacted)) {
		return text, nil
	}
	var candidate Router
	document, err := yamlfile.Decode(name, text, &candidate)
	if err != nil {
		return nil, err
	}
	var failures []error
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
	}
	for groupName, group := range candidate.PeerGroups {
		restore(path{"peer_groups", groupName, passwordKey}, group.Password, current.PeerGroups[groupName].Password)
	}
	for index, neighbor := range candidate.Neighbors {
		var currentPassword string
		if existing := current.FindNeighbor(neighbor.Address); existing != nil {
			currentPassword = existing.Password
		}
		restore(path{"neighbors", index, passwordKey}, neighbor.Password, currentPassword)
	}
	if len(failures) > 0 {
		return nil, document.Locate(errors.Join(failures...))
	}
	return yamlfile.Marshal(document.Root)
}
