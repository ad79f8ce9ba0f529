package redundancy_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/testutil"
)

func TestSwitchoverToUnsynchronizedStandbyIsRefused(t *testing.T) {
	t.Parallel()
	router := startRouter(t, 2)
	router.commit(0, configstore.Request{Text: []byte("one")})
	router.stops[1]()
	// A directory at the path of each text keeps the standby from storing it again.
	paths, _ := filepath.Glob(filepath.Join(router.directories[1], redundancy.DirectoryName, "*.config"))
	for _, path := range paths {
		if err := errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "entry"), 0o700)); err != nil {
			t.Fatal(err)
		}
	}
	router.start(1)
	testutil.WaitUntil(t, "the refusal names the missing config", func() bool {
		_, err := router.nodes[0].Switchover(t.Context())
		if !errors.Is(err, redundancy.ErrRefused) {
			t.Fatalf("switchover returned %v, expected ErrRefused", err)
		}
		return errors.Is(err, consensus.ErrStandbyBehind)
	})
	router.expectConfig(0, 2, "one")
}
