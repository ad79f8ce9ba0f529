package scheduling

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func checkProcessNice(t *testing.T, expected int) {
	t.Helper()
	err := forEachThread(func(threadID int) error {
		nice, err := readNice(threadID)
		if err == nil && nice != expected {
			t.Errorf("thread %d has nice value %d, expected %d", threadID, nice, expected)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestLowerProcessPriorityCoversEveryThreadAndNeverRaises(t *testing.T) {
	original, _ := readNice(callingThread)
	expected := min(original+1, 19)
	for _, nice := range []int{expected, original} {
		if err := LowerProcessPriority(nice); err != nil {
			t.Fatal(err)
		}
	}
	checkProcessNice(t, expected)
}

func TestTemporaryPriorityIsRestoredIfPermitted(t *testing.T) {
	original, _ := readNice(callingThread)
	lowered := min(original+1, 19)
	restore, err := LowerProcessPriorityTemporarily(lowered)
	if err != nil {
		t.Fatal(err)
	}
	checkProcessNice(t, lowered)
	expected := lowered
	if unix.Setpriority(unix.PRIO_PROCESS, callingThread, original) == nil {
		expected = original
	}
	restore()
	checkProcessNice(t, expected)
}

func TestRouterPriorityIsRaisedOnlyByDefault(t *testing.T) {
	original, _ := readNice(callingThread)
	isPermitted := setProcessPriority(routerNice) == nil
	defer func(inherited int) { initialNice, _ = inherited, setProcessPriority(original) }(initialNice)
	for _, test := range []struct {
		initialNice int
		variable    string
	}{{0, ""}, {5, ""}, {0, SharedMachineVariable}, {0, KeepPriorityVariable}} {
		for _, name := range []string{SharedMachineVariable, KeepPriorityVariable} {
			t.Setenv(name, map[string]string{test.variable: "1"}[name])
		}
		if err := setProcessPriority(original); err != nil {
			t.Fatal(err)
		}
		initialNice = test.initialNice
		err, isDefault, expected := RaiseRouterPriority(), test.initialNice == 0 && test.variable == "", original
		if isDefault && isPermitted {
			expected = routerNice
		}
		if (err != nil) != (isDefault && !isPermitted) {
			t.Errorf("%+v, isPermitted %t: RaiseRouterPriority returns %v", test, isPermitted, err)
		}
		checkProcessNice(t, expected)
	}
}

func TestRunWithAffinityRestrictsOnlyTheChild(t *testing.T) {
	original, err := GetAffinity()
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	command := exec.CommandContext(t.Context(), "cat", "/proc/self/status")
	command.Stdout = &output
	if err := RunWithAffinity(original[:1], command.Run); err != nil {
		t.Fatal(err)
	}
	if line := fmt.Sprintf("Cpus_allowed_list:\t%d\n", original[0]); !strings.Contains(output.String(), line) {
		t.Errorf("child status lacks %q:\n%s", line, &output)
	}
	if current, _ := GetAffinity(); !slices.Equal(current, original) {
		t.Errorf("own affinity is %v, expected %v", current, original)
	}
}
