package processor

import (
	"errors"
	"net/netip"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

func TestCommitIsRefusedIfItWouldReuseANeighborID(t *testing.T) {
	makeAddress := func(index int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}) }
	makeConfig := func(startIndex int) *config.Router {
		router := &config.Router{Neighbors: make([]config.Neighbor, 2000)}
		for index := range router.Neighbors {
			router.Neighbors[index].Address = makeAddress(startIndex + index)
		}
		return router
	}
	reserved := fib.Directory{RemovedSources: map[route.SourceID]netip.Addr{5: makeAddress(9000)}}
	for _, test := range []struct {
		replacedCount int
		directory     fib.Directory
		isRefused     bool
	}{{46, fib.Directory{}, false}, {47, fib.Directory{}, true}, {45, reserved, false}, {46, reserved, true}} {
		err := checkIDCounts([]*config.Router{makeConfig(0), makeConfig(test.replacedCount)}, test.directory)
		if errors.Is(err, api.ErrRefused) != test.isRefused {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
