//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"testing"
)

// checkHandoverOfPorts hands over a card with portCount ports, each of which has BFD and a local address of its own.
// A router may have 1,000 ports. The card needs about 20 descriptors for each.
func checkHandoverOfPorts(t *testing.T, portCount int) {
	r := newSerialRouter(t)
	r.setCardCount(1)
	for index := range portCount {
		local := netip.AddrFrom4([4]byte{127, r.subnetIndex, byte(1 + index/50), byte(1 + index%50*4)})
		port := fields{"name": fmt.Sprint("port-", index), "ipv4": fields{"address": local, "peer": local.Next()}}
		r.extraPorts = append(r.extraPorts, port)
	}
	r.startRouter()
	waitUntil(t, readinessTimeout, "the ports of the card", func() bool {
		type card struct{ Ports []struct{ Up bool } }
		var status card
		_, err := r.callAPI(defaultTimeout, len(processorNames), "/v1/card", nil, &status)
		return err == nil && len(status.Ports) == portCount && status.Ports[portCount-1].Up
	})
	r.runCommand("upgrade", "card", "0")
}

func TestHandoverOfCardWithManyPorts(t *testing.T)        { checkHandoverOfPorts(t, 900) }
func TestHandoverOfCardWithManyPortsControl(t *testing.T) { checkHandoverOfPorts(t, 100) }
