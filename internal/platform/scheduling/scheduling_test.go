package scheduling

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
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

func TestRankFollowsARaisedPriorityAndNeverExceedsTheInheritedOne(t *testing.T) {
	original, _ := readNice(callingThread)
	if err := setProcessPriority(routerNice); err != nil {
		t.Skipf("this process may not raise its priority: %v", err)
	}
	defer func(inherited int) { initialNice, _ = inherited, setProcessPriority(original) }(initialNice)
	for _, test := range []struct{ initialNice, rank, expected int }{{0, 15, 15}, {0, 5, 5}, {routerNice, 5, routerNice + 5}, {8, 5, 8}} {
		initialNice = test.initialNice
		if err := SetProcessRank(test.rank); err != nil {
			t.Fatal(err)
		}
		checkProcessNice(t, test.expected)
	}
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

func TestRouterWithoutPrivilegeStaysNearItsInheritedPriority(t *testing.T) {
	defer func(inherited int) { initialNice = inherited }(initialNice)
	for _, test := range []struct {
		initialNice int
		variable    string
		expected    [2]int
	}{
		{0, "", [2]int{1, 2}}, {5, "", [2]int{6, 7}}, {-5, "", [2]int{-1, 0}}, {routerNice, "", [2]int{-1, 0}}, {-20, "", [2]int{-10, -9}},
		{0, SharedMachineVariable, [2]int{10, 11}}, {0, KeepPriorityVariable, [2]int{10, 11}},
	} {
		for _, name := range []string{SharedMachineVariable, KeepPriorityVariable} {
			t.Setenv(name, map[string]string{test.variable: "1"}[name])
		}
		initialNice = test.initialNice
		if actual := [2]int{GetRankedNice(10), GetRankedNice(11)}; actual != test.expected {
			t.Errorf("%+v: ranks 10 and 11 have the nice values %v", test, actual)
		}
	}
}
