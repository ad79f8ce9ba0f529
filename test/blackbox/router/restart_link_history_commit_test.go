//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

func commitDisableAndEnable(r *router, s *speaker) {
	for _, isDisabled := range []bool{true, false} {
		s.port["disabled"] = isDisabled
		r.commitConfig()
		time.Sleep(500 * time.Millisecond)
	}
}

func TestFailedLinkStaysDownAfterDisableAndEnable(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, failed *speaker, failLink func()) {
		failLink()
		commitDisableAndEnable(r, failed)
	})
}

func TestFailedLinkStaysDownAfterDisableAndEnableControl(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(_ *router, _ *speaker, failLink func()) { failLink() })
}

func TestFailedLinkStaysDownWithNewLocalEndpoint(t *testing.T) {
	checkFailedLinkStaysUnused(t, func(r *router, failed *speaker, failLink func()) {
		failLink()
		failed.port["bfd"].(fields)["transport"].(fields)["local"] = netip.AddrPortFrom(failed.link.routerHost, bfdPort+1)
		r.commitConfig()
	})
}
