//go:build interop

package interop

import (
	"testing"

	"nsfr/test/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }
