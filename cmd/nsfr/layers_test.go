package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers lists the packages under internal/, lowest layer first.
var layers = [][]string{
	{
		"atomicfile", "buildinfo", "congestion", "decompress", "failpoint", "fastpath", "heartbeat", "monotonic", "rcu",
		"rawconn", "scheduling", "statefile",
		"testaddress", "testdataset", "testwait", "udpbatch", "wait", "wakeup", "yamlfile",
	},
	{"bgp", "config", "fabric", "mrt", "packet", "route"},
	{"bandwidth", "bfd", "cardlink", "configstore", "consensus", "dataplane", "fib", "policy", "recovery", "redundancy", "relay", "rib", "session"},
	{"api", "linecard", "processor", "supervisor"},
	{
		"barrier", "bench", "checker", "emulator", "forwardbench", "lab", "labcontrol", "launcher", "probe", "proxy",
		"record", "report", "scenario", "simulation", "stallmonitor", "topology", "workload",
	},
	{"cli"},
}

// forbiddenDependencies holds the rules that the layers do not imply.
var forbiddenDependencies = map[string][]string{
	"processor": {"linecard"},
	"linecard":  {"processor"},
	"session":   {"rib"},
	"checker":   {"rib", "policy", "recovery", "session"},
}

// getComponent returns the directory under internal/ of an import path, or "".
func getComponent(importPath string) string {
	relative, isInternal := strings.CutPrefix(importPath, "nsfr/internal/")
	if !isInternal {
		return ""
	}
	component, _, _ := strings.Cut(relative, "/")
	return component
}

func getLayer(component string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, component) })
}

func TestPackagesRespectLayers(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "nsfr/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(output)) {
		importPaths := strings.Fields(line)
		component := getComponent(importPaths[0])
		if getLayer(component) < 0 {
			t.Errorf("%s belongs to no layer", importPaths[0])
			continue
		}
		for _, importPath := range importPaths[1:] {
			dependency := getComponent(importPath)
			if getLayer(dependency) > getLayer(component) || slices.Contains(forbiddenDependencies[component], dependency) {
				t.Errorf("%s must not depend on %s", importPaths[0], importPath)
			}
		}
	}
}
