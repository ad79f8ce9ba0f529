package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers lists the directories under internal/, lowest layer first.
var layers = []string{
	"platform", "testutil", "wire", "config", "chassis", "api", "processor", "linecard", "supervisor", "lab", "cli",
}

// forbiddenDependencies holds the rules that the layers do not imply. Each
// path under internal/ stands for its whole subtree.
var forbiddenDependencies = map[string][]string{
	"linecard":          {"processor"},
	"processor/session": {"processor/rib"},
	"lab/checker":       {"processor"},
}

func isInSubtree(path, root string) bool { return strings.HasPrefix(path+"/", root+"/") }

func getLayer(path string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return isInSubtree(path, layer) })
}

// isAllowed reports whether the package importer may depend on the package
// dependency. Both are paths under internal/.
func isAllowed(importer, dependency string) bool {
	for root, forbidden := range forbiddenDependencies {
		if isInSubtree(importer, root) && slices.ContainsFunc(forbidden, func(other string) bool { return isInSubtree(dependency, other) }) {
			return false
		}
	}
	return getLayer(importer) >= 0 && getLayer(dependency) <= getLayer(importer)
}

func TestPackagesRespectLayers(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "nsfr/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	var packages []string
	for line := range strings.Lines(string(output)) {
		importPaths := strings.Fields(line)
		importer := strings.TrimPrefix(importPaths[0], "nsfr/internal/")
		packages = append(packages, importer)
		if getLayer(importer) < 0 {
			t.Errorf("%s belongs to no layer", importer)
		}
		for _, importPath := range importPaths[1:] {
			if dependency, isInternal := strings.CutPrefix(importPath, "nsfr/internal/"); isInternal && !isAllowed(importer, dependency) {
				t.Errorf("%s must not depend on %s", importer, dependency)
			}
		}
	}
	// A rule that names no package would pass silently after a rename.
	for root, forbidden := range forbiddenDependencies {
		for _, path := range append([]string{root}, forbidden...) {
			if !slices.Contains(packages, path) {
				t.Errorf("forbiddenDependencies names %s, which is not a package", path)
			}
		}
	}
}

func TestEachLayerRuleRejectsAViolation(t *testing.T) {
	for _, edge := range [][2]string{
		{"wire/bgp", "chassis/fib"},
		{"processor/rib", "linecard/relay"},
		{"linecard/relay", "processor/session"},
		{"processor/session", "processor/rib/column"},
		{"lab/checker/model", "processor/policy"},
		{"unlisted", "platform/wait"},
	} {
		if isAllowed(edge[0], edge[1]) {
			t.Errorf("isAllowed(%q, %q) = true, expected false", edge[0], edge[1])
		}
	}
}
