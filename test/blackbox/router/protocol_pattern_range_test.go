//go:build blackbox

package router

import "testing"

func TestNumberRangeBeforeGroupIsRefused(t *testing.T) {
	checkPatternIsRefused(t, "[1-1023](_[0-9]+)*$", "[1-1023]( |$)", "[1-1023]{1,}", "[1-1023,4567]")
}

func TestNumberRangeBeforeGroupIsRefusedControl(t *testing.T) {
	checkPatternIsRefused(t, "[1-1023]_", "[1-1023]$", "[1-1023]+")
}
