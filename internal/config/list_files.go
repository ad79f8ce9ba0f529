package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"

	fastjson "github.com/segmentio/encoding/json"
	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"nsfr/internal/platform/yamlfile"
)

// A prefix list or an AS list in a file may name bgpq4's JSON output instead of its items. The program that
// reads the config file puts the items in that place, so a committed config depends on no other file.

// listSource is a list that names files.
type listSource struct {
	Files []string `yaml:"file"`
}

var errListSource = errors.New("the list's items are missing: only a command that reads the config from a file can read a list's file")

// SelectForm implements yamlfile.Union, to explain the error.
func (*PrefixList) SelectForm(kind yaml.Kind) (form any, store func() error) {
	return refuseListSource(kind)
}

// SelectForm implements yamlfile.Union, to explain the error.
func (*ASList) SelectForm(kind yaml.Kind) (form any, store func() error) {
	return refuseListSource(kind)
}

func refuseListSource(kind yaml.Kind) (form any, store func() error) {
	if kind != yaml.MappingNode {
		return nil, nil
	}
	return new(listSource), func() error { return errListSource }
}

// File is a whole or partial config file. It is read once, because it may be a pipe.
type File struct {
	Path string
	// Source is its content, and Text the same with the items of each list that names files.
	Source, Text []byte
}

// ReadFile reads a config file and those that its lists name.
func ReadFile(configPath string) (file File, err error) {
	file.Path = configPath
	if file.Source, err = yamlfile.ReadFile(configPath); err == nil {
		file.Text, err = inlineLists(configPath, file.Source)
	}
	return file, err
}

func inlineLists(configPath string, text []byte) ([]byte, error) {
	if !bytes.Contains(bytes.ToLower(text), []byte("file")) {
		return text, nil
	}
	if err := yamlfile.CheckEntryCount(configPath, text); err != nil {
		return nil, err
	}
	return rewriteText(text, func(text []byte) ([]byte, error) {
		document, err := yamlfile.Parse(configPath, text)
		if err != nil {
			return nil, err
		}
		inlined := newAbridgedText(nil)
		listCount, err := inlined.inlineListFiles(document)
		if err != nil || listCount == 0 {
			return text, err
		}
		rewritten, err := document.Rewrite()
		return inlined.expandText(rewritten), err
	})
}

// Parse is the function Parse for f.Text. Errors have the line numbers of f.Source.
func (f File) Parse() (*Router, error) {
	router, err := Parse(f.Path, f.Text)
	if err != nil && yamlfile.CheckEntryCount(f.Path, f.Text) == nil {
		err = cmp.Or(f.locateErrors(), err)
	}
	return router, err
}

func (f File) locateErrors() error {
	document, err := yamlfile.Parse(f.Path, f.Source)
	if err != nil {
		return err
	}
	inlined := newAbridgedText(f.Source)
	if _, err := inlined.inlineListFiles(document); err != nil {
		return err
	}
	router, err := decodeRouter(document, inlined)
	if err != nil {
		return err
	}
	return router.CheckNew()
}

// fileList is a list of a document that names files, with their content.
type fileList struct {
	field path
	node  *yaml.Node
	listSource
	ranges  PrefixList
	numbers []uint32
}

// inlineListFiles replaces each listSource in document. A prefix list becomes a marker.
func (a *abridgedText) inlineListFiles(document *yamlfile.Document) (listCount int, err error) {
	var lists []*fileList
	for _, section := range []string{"prefix_lists", "as_lists"} {
		parent, _ := document.Find(path{section})
		if parent == nil {
			continue
		}
		for key, value := range yamlfile.IterateEntries(parent) {
			if value.Kind == yaml.MappingNode && key.Value != "<<" {
				lists = append(lists, &fileList{field: path{section, key.Value}, node: value})
			}
		}
	}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	failures := make([]error, len(lists))
	for index, list := range lists {
		if err := document.DecodeNode(list.node, list.field, &list.listSource); err != nil {
			return 0, errors.Join(err, readers.Wait())
		}
		readers.Go(func() error {
			failures[index] = list.readFiles(filepath.Dir(document.Name))
			return nil
		})
	}
	var reported errorList
	_ = readers.Wait() // The failures are reported in the order of the file.
	for index, list := range lists {
		if failures[index] != nil {
			reported.add(yamlfile.Errorf(list.field, "%w", failures[index]))
		}
		a.replaceListSource(list)
	}
	return len(lists), document.Locate(reported.join())
}

func (a *abridgedText) replaceListSource(list *fileList) {
	node := list.node
	node.Kind, node.Tag, node.Style, node.Content = yaml.SequenceNode, "", yaml.FlowStyle, nil
	if len(list.ranges) > 0 {
		marker := bytes.Trim(a.addRun(listRun{ranges: list.ranges}), `"`)
		node.Style, node.Content = 0, []*yaml.Node{{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: string(marker)}}
	}
	for _, as := range list.numbers {
		node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(as)})
	}
}

// readFiles refuses an empty result, which is what bgpq4 writes for a misspelled or missing object.
func (l *fileList) readFiles(directory string) error {
	for _, name := range l.Files {
		if !filepath.IsAbs(name) {
			name = filepath.Join(directory, name)
		}
		text, err := yamlfile.ReadFile(name)
		if err != nil {
			return err
		}
		if l.field[0] == "as_lists" {
			err = decodeListFile(text, &l.numbers, "bgpq4 -j -t")
		} else {
			err = l.addRanges(text)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if len(l.ranges)+len(l.numbers) == 0 {
		return fmt.Errorf("the files %q have no entry: write [] for a list that is meant to be empty", l.Files)
	}
	return nil
}

// decodeListFile appends the only list of a JSON object to items.
func decodeListFile[Item any](text []byte, items *[]Item, command string) error {
	var lists map[string][]Item
	rest, err := fastjson.Parse(text, &lists, fastjson.ZeroCopy|fastjson.DisallowUnknownFields)
	if err != nil || len(bytes.TrimSpace(rest)) > 0 {
		if syntaxError, isSyntax := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); isSyntax {
			err = fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntaxError.Offset], []byte("\n")), syntaxError)
		}
		return fmt.Errorf("not the output of %s: %w", command, err)
	}
	if len(lists) != 1 {
		return fmt.Errorf("has %d lists, but the output of %s has one", len(lists), command)
	}
	for _, list := range lists {
		if len(*items) > 0 {
			list = append(*items, list...)
		}
		*items = list
	}
	return nil
}

// listedPrefix is an entry of bgpq4's JSON output.
type listedPrefix struct {
	Prefix    string `json:"prefix"`
	IsExact   bool   `json:"exact"`
	MinLength int    `json:"greater-equal"`
	MaxLength int    `json:"less-equal"`
}

func (l *fileList) addRanges(text []byte) error {
	var entries []listedPrefix
	if err := decodeListFile(text, &entries, "bgpq4 -j"); err != nil {
		return err
	}
	l.ranges = slices.Grow(l.ranges, len(entries))
	for index, entry := range entries {
		prefix, err := netip.ParsePrefix(entry.Prefix)
		minLength, maxLength := max(entry.MinLength, prefix.Bits()), entry.MaxLength
		if entry.IsExact && entry.MinLength == 0 && entry.MaxLength == 0 {
			maxLength = prefix.Bits()
		}
		if err != nil || prefix != prefix.Masked() || maxLength < minLength || maxLength > prefix.Addr().BitLen() {
			return fmt.Errorf("entry %d, %q with exact %t, greater-equal %d and less-equal %d, is not a prefix range",
				index+1, entry.Prefix, entry.IsExact, entry.MinLength, entry.MaxLength)
		}
		l.ranges = append(l.ranges, PrefixRange{Prefix: prefix, MinLength: uint8(minLength), MaxLength: uint8(maxLength)})
	}
	return nil
}
