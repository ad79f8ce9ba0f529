// Package overlay generates the changes to the installed Go runtime that make a simulation repeatable, and that
// let it pause, kill and delay the goroutines of one simulated process. They exist only in a temporary directory,
// for "go build -overlay".
package overlay

import (
	_ "embed" // For the added files.
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// ErrMismatch means that the toolchain's source lacks the text that an edit replaces.
var ErrMismatch = errors.New("the runtime overlay does not fit this Go toolchain")

var (
	//go:embed runtime.go.txt
	runtimeAddition string
	//go:embed sync.go.txt
	syncAddition string
	//go:embed maps.go.txt
	mapsAddition string
	//go:embed binding.go.txt
	bindingAddition string
)

// edit replaces every occurrence of anchor in a file below GOROOT/src. In replacement, "$" stands for the anchor.
type edit struct{ file, anchor, replacement string }

var edits = []edit{
	// One seeded generator decides the order of maps, select cases, equal timers and the run queue.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]); $"},
	{"runtime/rand.go", "func rand() uint64 {", "$ if simulator.isEnabled { return simulatorRand() }"},
	{"runtime/select.go", "cheaprandn(", "randn("},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = rand32()"},
	{"runtime/proc.go", "cheaprandn(", "randn("},
	{"runtime/proc.go", "gp, inheritTime, tryWakeP := findRunnable()", "simulatorShuffle(pp); $"},
	// Addresses vary between runs, so they must not order the children of a context.
	{"runtime/alg.go", "func interhash(p unsafe.Pointer, h uintptr) uintptr {",
		"$ if tab := (*iface)(p).tab; tab != nil && tab.Type.Kind() == abi.Pointer { return h }"},
	// Nor may they order a map with pointers as keys.
	{"internal/runtime/maps/map.go", "typ.Hasher(", "getSimulatorHasher(typ)("},
	{"internal/runtime/maps/table.go", "typ.Hasher(", "getSimulatorHasher(typ)("},
	{"internal/runtime/maps/runtime.go", "typ.Hasher(", "getSimulatorHasher(typ)("},
	{"internal/runtime/maps/runtime_fast64.go", "typ.Hasher(", "getSimulatorHasher(typ)("},
	// Nothing depends on real time: preemption, the starvation mode of a mutex, or the garbage collector.
	{"runtime/proc.go", "if retake(now) != 0 {", "if false {"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "$ if simulator.isEnabled { return 1 }"},
	{"runtime/mgc.go", "func GC() {", "$ if simulator.isEnabled { return }"},
	{"runtime/mgcpacer.go", "func setGCPercent(in int32) (out int32) {", "$ if simulator.isEnabled { return -1 }"},
	// The router sizes its worker pools by the CPUs of the host.
	{"runtime/debug.go", "func NumCPU() int {", "$ if simulator.isEnabled { return 4 }"},
	// Virtual time advances while a goroutine waits for a mutex whose holder sleeps.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"$ waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,"},
	{"sync/mutex.go", "func (m *Mutex) Lock() {", "$ simulatorBeforeLock()"},
	{"sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "$ simulatorBeforeLock()"},
	// A goroutine's profile labels name its process. That of a timer inherits them from the timer's creator.
	{"runtime/time.go", "type timer struct {", "$ labels unsafe.Pointer;"},
	{"runtime/time.go", "t.isFake = true", "$; t.labels = getg().labels"},
	{"runtime/time.go", "gp.bubble = bubble", "$; simulator.timerLabels = t.labels"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "$; if newg.bubble != nil { newg.labels = simulator.timerLabels }"},
	{"runtime/proc.go", "// If about to schedule a not-normal goroutine", "if simulatorHold(gp) { goto top }; $"},
}

// Generate writes the overlay into directory and returns the argument of -overlay. virtualDirectory is the
// source directory of package virtual.
func Generate(goRoot, virtualDirectory, directory string) (path string, err error) {
	getSourcePath := func(file string) string { return filepath.Join(goRoot, "src", file) }
	texts := map[string]string{
		getSourcePath("runtime/simulator.go"):                 runtimeAddition,
		getSourcePath("internal/runtime/maps/simulator.go"):   mapsAddition,
		getSourcePath("sync/simulator.go"):                    syncAddition,
		filepath.Join(virtualDirectory, "runtime_binding.go"): bindingAddition,
	}
	for _, e := range edits {
		source := getSourcePath(e.file)
		if texts[source] == "" {
			text, err := os.ReadFile(source)
			if err != nil {
				return "", fmt.Errorf("%w: %w", ErrMismatch, err)
			}
			texts[source] = string(text)
		}
		if !strings.Contains(texts[source], e.anchor) {
			return "", fmt.Errorf("%w: %s lacks %q", ErrMismatch, e.file, e.anchor)
		}
		texts[source] = strings.ReplaceAll(texts[source], e.anchor, strings.ReplaceAll(e.replacement, "$", e.anchor))
	}
	replacements := map[string]string{}
	for source, text := range texts {
		replacements[source] = filepath.Join(directory, filepath.Base(filepath.Dir(source))+"-"+filepath.Base(source))
		err = errors.Join(err, os.WriteFile(replacements[source], []byte(text), 0o600))
	}
	index, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	path = filepath.Join(directory, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, index, 0o600))
}
