package jobs

import (
	"strings"
	"testing"
)

func TestExcerptNamesTheCause(t *testing.T) {
	longPath := strings.Repeat("x", 500)
	for output, expected := range map[string]string{
		"P1  VIOLATED  gap 70 ms\n    at 1 s: late\nP2 held\nFAIL a: P1\n":    "\n    P1 VIOLATED gap 70 ms at 1 s: late\n    FAIL a: P1",
		"=== RUN TestA\n--- FAIL: TestA (1s)\n    a_test.go:3: wrong\nFAIL\n": "\n    --- FAIL: TestA (1s) a_test.go:3: wrong",
		"  a_test.go:3: wrong\n--- FAIL: TestA (1s)\nFAIL\n":                  "\n    a_test.go:3: wrong --- FAIL: TestA (1s)",
		"1\n2\n3\n4\n":                      "\n    2\n    3\n    4",
		"panic: " + longPath + " the end\n": "\n    panic: " + longPath[:166] + "…" + longPath[:78] + " the end",
	} {
		if actual := getExcerpt([]byte(output)); actual != expected {
			t.Errorf("the excerpt of %q is %q, expected %q", output, actual, expected)
		}
	}
}
