// Package links checks the references to the repository's documents: the relative links and heading anchors in
// Markdown files, and the document paths that Go, YAML and txtar files name.
package links

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// The patterns cover the Markdown that the documents use: inline links, link definitions, "#" headings and code fences.
var (
	codeSpanPattern     = regexp.MustCompile("``.*?``|`[^`]*`")
	linkPattern         = regexp.MustCompile(`\]\(([^)\s]+)[^)]*\)|^\[[^\]^]+\]: +(\S+)$`)
	linkTargetPattern   = regexp.MustCompile(`\]\([^)]*\)`)
	urlSchemePattern    = regexp.MustCompile(`^[a-z]+:`)
	headingPattern      = regexp.MustCompile(`^#{1,6} +(.+)`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN_ -]`)
	documentPathPattern = regexp.MustCompile(`\b(?:journal|docs)/[\w./-]+\.md(?:#[\w-]+)?`)
)

// removeCodeBlocks returns the lines of markdown, with those of fenced code blocks empty.
func removeCodeBlocks(markdown string) []string {
	lines := strings.Split(markdown, "\n")
	isInBlock := false
	for index, line := range lines {
		isFence := strings.HasPrefix(strings.TrimSpace(line), "```")
		isInBlock = isInBlock != isFence
		if isInBlock || isFence {
			lines[index] = ""
		}
	}
	return lines
}

// getAnchors returns the anchors that GitHub generates for the headings in markdown.
func getAnchors(markdown string) []string {
	var anchors []string
	occurrenceCounts := map[string]int{}
	for _, line := range removeCodeBlocks(markdown) {
		match := headingPattern.FindStringSubmatch(strings.TrimSpace(line))
		if match == nil {
			continue
		}
		title := punctuationPattern.ReplaceAllString(linkTargetPattern.ReplaceAllString(match[1], ""), "")
		anchor := strings.ReplaceAll(strings.ToLower(title), " ", "-")
		occurrenceCounts[anchor]++
		if count := occurrenceCounts[anchor]; count > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, count-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// reference is one link or document path. Its target is a path from the repository's root, with an optional "#anchor".
type reference struct {
	lineNumber int
	target     string
}

func findLinks(filePath, markdown string) []reference {
	var references []reference
	for index, line := range removeCodeBlocks(markdown) {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(line, ""), -1) {
			switch target := match[1] + match[2]; {
			case strings.HasPrefix(target, "#"):
				references = append(references, reference{index + 1, filePath + target})
			case !urlSchemePattern.MatchString(target):
				references = append(references, reference{index + 1, path.Join(path.Dir(filePath), target)})
			}
		}
	}
	return references
}

func findDocumentPaths(source string) []reference {
	var references []reference
	for index, line := range strings.Split(source, "\n") {
		for _, target := range documentPathPattern.FindAllString(line, -1) {
			references = append(references, reference{index + 1, target})
		}
	}
	return references
}

func isTargetPresent(repository fs.FS, target string) bool {
	filePath, anchor, hasAnchor := strings.Cut(target, "#")
	if !hasAnchor {
		_, err := fs.Stat(repository, filePath)
		return err == nil
	}
	content, err := fs.ReadFile(repository, filePath)
	return err == nil && slices.Contains(getAnchors(string(content)), anchor)
}

// findBrokenReferences returns "file:line: target" for each reference whose file or heading is missing, and the
// number of references that it checked.
func findBrokenReferences(t *testing.T, repository fs.FS) (broken []string, referenceCount int) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && filePath == ".git" {
			return fs.SkipDir
		}
		if !slices.Contains([]string{".md", ".go", ".yaml", ".yml", ".txtar"}, path.Ext(filePath)) {
			return nil
		}
		content, err := fs.ReadFile(repository, filePath)
		if err != nil {
			return err
		}
		var references []reference
		if path.Ext(filePath) == ".md" {
			references = findLinks(filePath, string(content))
		} else {
			references = findDocumentPaths(string(content))
		}
		referenceCount += len(references)
		for _, each := range references {
			if !isTargetPresent(repository, each.target) {
				broken = append(broken, fmt.Sprintf("%s:%d: %s", filePath, each.lineNumber, each.target))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken, referenceCount
}

func TestRepositoryHasNoBrokenReference(t *testing.T) {
	broken, referenceCount := findBrokenReferences(t, os.DirFS("../.."))
	for _, location := range broken {
		t.Errorf("%s does not exist", location)
	}
	if referenceCount == 0 {
		t.Error("referenceCount = 0, expected the repository's links")
	}
}

func TestBrokenReferencesAreReported(t *testing.T) {
	// The paths are concatenated so that this file does not name a missing document.
	const guide, missing = "docs/" + "guide.md", "journal/" + "missing.md"
	repository := fstest.MapFS{
		guide: {Data: []byte("# A card's `FIB`\n## Use\n## Use\n```\n# Comment\n[a](code.md)\n```\n[b](#use-1) [c](../README.md)\n")},
		"README.md": {Data: []byte(strings.Join([]string{
			"[a](" + guide + "#a-cards-fib) [b](docs) [c](https://example.com/a.md) `[d](code.md)`",
			"[`e`](" + missing + ")",
			"[f](" + guide + "#comment)",
			"[g]: #use",
		}, "\n"))},
		"main.go":     {Data: []byte("// See " + guide + ".\n// See " + missing + ".\n")},
		"router.yaml": {Data: []byte("# " + guide + "#use-2\n")},
	}
	expected := []string{
		"README.md:2: " + missing,
		"README.md:3: " + guide + "#comment",
		"README.md:4: README.md#use",
		"main.go:2: " + missing,
		"router.yaml:1: " + guide + "#use-2",
	}
	if broken, _ := findBrokenReferences(t, repository); !slices.Equal(broken, expected) {
		t.Errorf("findBrokenReferences() = %q, expected %q", broken, expected)
	}
}
