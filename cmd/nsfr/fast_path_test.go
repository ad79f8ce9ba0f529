package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"nsfr/internal/platform/fastpath"
)

const (
	fastPathEntry = "nsfr/internal/platform/fastpath.(*thread).run"
	// callOverhead is a return address and a frame pointer.
	callOverhead = 16
	// runtimeStackReserve covers the stack guard and the allowed runtime functions.
	runtimeStackReserve = 3 << 10
)

var (
	// handlerMethods gives the method of Handler behind each indirect call, by caller.
	handlerMethods = map[string]string{
		"nsfr/internal/platform/fastpath.(*Loop).handleEvents": "ReadInput",
		"nsfr/internal/platform/fastpath.(*Loop).runTimers":    "RunTimers",
	}
	// allowedRuntimeFunction matches those that need no P, or that end the process.
	allowedRuntimeFunction = regexp.MustCompile(`^(runtime\.(morestack|panic|gopanic|memmove|memequal|memclrNoHeapPointers|mapaccess)` +
		`|time\.runtime(Now|Nano|IsBubbled)$|internal/runtime/syscall/linux\.Syscall6$)`)
	runtimeFunction = regexp.MustCompile(`^(runtime|internal/runtime/\w+|sync|internal/sync)\.`)

	directCall      = regexp.MustCompile(`\t(?:CALL|JMP) (.+)\(SB\)`)
	stackAllocation = regexp.MustCompile(`\t(?:SUBQ \$|ADDQ \$-)(0x[0-9a-f]+), SP`)
)

// machineFunction summarizes the disassembly of a function.
type machineFunction struct {
	frameSize int
	callees   []string
}

// TestHandlersNeedNoRuntime enforces the rules of package fastpath on every Handler in the release binary.
func TestHandlersNeedNoRuntime(t *testing.T) {
	if !fastpath.CanDetach {
		t.Skip("this build runs the fast path on a locked thread")
	}
	binary := filepath.Join(t.TempDir(), "nsfr")
	runGo(t, "build", "-buildvcs=false", "-o", binary, "nsfr/cmd/nsfr")
	functions, symbols := map[string]machineFunction{}, runGo(t, "tool", "nm", binary)
	for pending := []string{fastPathEntry}; len(pending) > 0; {
		disassembleFunctions(t, binary, symbols, pending, functions)
		pending = listNewCallees(t, pending, functions)
	}
	if size := measureStack(t, functions, []string{fastPathEntry}); size+runtimeStackReserve > fastpath.StackSize {
		t.Errorf("the fast path needs %d bytes of stack, and the limit is %d", size+runtimeStackReserve, fastpath.StackSize)
	}
}

func runGo(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("go %s: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// disassembleFunctions adds the functions called names to functions.
func disassembleFunctions(t *testing.T, binary, symbols string, names []string, functions map[string]machineFunction) {
	pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.Join(names, "\n")), "\n", "|")
	for _, listing := range strings.Split(runGo(t, "tool", "objdump", "-s", "^("+pattern+")$", binary), "TEXT ")[1:] {
		name, _, _ := strings.Cut(listing, "(SB)")
		functions[name] = parseListing(t, name, listing, symbols)
	}
}

func parseListing(t *testing.T, name, listing, symbols string) machineFunction {
	function := machineFunction{frameSize: callOverhead}
	if match := stackAllocation.FindStringSubmatch(listing); match != nil {
		size, _ := strconv.ParseInt(match[1], 0, 0)
		function.frameSize += int(size)
	}
	for line := range strings.Lines(listing) {
		switch match := directCall.FindStringSubmatch(line); {
		case match != nil && match[1] == name && strings.Contains(line, "\tJMP "): // The retry after runtime.morestack.
		case match != nil:
			function.callees = append(function.callees, match[1])
		case strings.Contains(line, "\tCALL ") && handlerMethods[name] != "":
			methods := regexp.MustCompile(`(?m)nsfr/\S+\.`+handlerMethods[name]+`$`).FindAllString(symbols, -1)
			if function.callees = append(function.callees, methods...); len(methods) == 0 {
				t.Errorf("the binary has no method %s", handlerMethods[name])
			}
		case strings.Contains(line, "\tCALL "):
			t.Errorf("%s makes an indirect call with an unknown target: %s", name, line)
		}
	}
	return function
}

// listNewCallees checks the calls of callers, and returns the callees that are not in functions.
func listNewCallees(t *testing.T, callers []string, functions map[string]machineFunction) (callees []string) {
	for _, caller := range callers {
		if _, isKnown := functions[caller]; !isKnown {
			t.Fatalf("the binary has no function %s", caller)
		}
		for _, callee := range functions[caller].callees {
			switch _, isKnown := functions[callee]; {
			case isKnown || allowedRuntimeFunction.MatchString(callee) || slices.Contains(callees, callee):
			case runtimeFunction.MatchString(callee):
				t.Errorf("%s is in the fast path and calls %s", caller, callee)
			default:
				callees = append(callees, callee)
			}
		}
	}
	return callees
}

// measureStack returns the stack that the last function of callChain needs.
func measureStack(t *testing.T, functions map[string]machineFunction, callChain []string) (size int) {
	function := functions[callChain[len(callChain)-1]]
	for _, callee := range function.callees {
		if slices.Contains(callChain, callee) {
			t.Fatalf("%s is recursive: %s", callee, callChain)
		}
		size = max(size, measureStack(t, functions, append(callChain, callee)))
	}
	return function.frameSize + size
}
