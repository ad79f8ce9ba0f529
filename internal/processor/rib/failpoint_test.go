//go:build failpoints

package rib

import (
	"errors"
	"os"
	"testing"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/wire/route"
)

func TestMarkedUpdatePanics(t *testing.T) {
	directory := t.TempDir()
	failpoint.SetDirectory(directory)
	if err := os.WriteFile(failpoint.GetPath(directory, "panic-on-marked-update"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefix(route.IPv4, 0))
		err := r.sessions[0].Import(makeUpdate(route.MustParsePrefix("203.0.113.248/29"), nil))
		assertEqual(t, "the error is ErrImportPanic", errors.Is(err, ErrImportPanic), true)
	})
}
