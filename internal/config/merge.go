package config

import (
	"bytes"
	"reflect"

	"nsfr/internal/platform/yamlfile"
)

// mergeKeys names the field that identifies an item of a list. Merge replaces any other list as a whole.
var mergeKeys = map[reflect.Type]string{
	reflect.TypeFor[Port]():      "name",
	reflect.TypeFor[Interface](): "name",
	reflect.TypeFor[Neighbor]():  "address",
	reflect.TypeFor[Route]():     "prefix",
	reflect.TypeFor[Station]():   "address",
	reflect.TypeFor[Token]():     "name",
}

// Merge returns the committed config with the settings of change, as in yamlfile.Merge.
// It does not validate the result. Errors call the change name.
func Merge(committed []byte, name string, change []byte) (result *yamlfile.MergeResult, err error) {
	text, err := rewriteText(committed, func(committed []byte) (_ []byte, err error) {
		// The removal of a password would reveal the comments that Redact hides for their line.
		if bytes.Contains(bytes.ToLower(change), []byte(passwordKey)) {
			if committed, err = redactPasswordLines(committed); err != nil {
				return nil, err
			}
		}
		if result, err = yamlfile.Merge(committed, name, change, reflect.TypeFor[Router](), mergeKeys); err != nil {
			return nil, err
		}
		return result.Text, nil
	})
	if err != nil {
		return nil, err
	}
	result.Text = text
	return result, nil
}
