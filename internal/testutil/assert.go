package testutil

import "testing"

// AssertEqual ends the test unless actual equals expected. name describes the value.
func AssertEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
