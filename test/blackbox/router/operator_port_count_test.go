//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// runThousandPorts commits 1,000 ports with default transports on card 0, over localAddressCount loopback addresses.
func runThousandPorts(t *testing.T, localAddressCount int) {
	const portCount = 1000
	r := newSerialRouter(t)
	r.startRouter()
	for index := range portCount {
		addresses := fields{"address": r.getHost(1, byte(1+index%localAddressCount)), "peer": r.getHost(byte(2+index/250), byte(1+index%250))}
		r.speakers = append(r.speakers, &speaker{port: fields{"name": fmt.Sprint("port-", index), "ipv4": addresses}})
	}
	r.commitConfig()
	var upCount, sessionCount, timeoutCount int
	if !pollCondition(20*time.Second, func() bool {
		card := queryJSON[[]struct {
			Slot        int
			Ports       []struct{ Up bool }
			BFDSessions []struct{} `json:"bfd_sessions"`
		}](r, "show", "cards")[0][0]
		if card.Slot != 0 {
			timeoutCount++
			return false
		}
		upCount, sessionCount = 0, len(card.BFDSessions)
		for _, port := range card.Ports {
			if port.Up {
				upCount++
			}
		}
		return upCount == portCount && sessionCount == portCount
	}) {
		t.Errorf("card 0 has %d ports up and %d BFD sessions, expected %d of each; %d queries timed out", upCount, sessionCount, portCount, timeoutCount)
	}
}

func TestThousandPortsOnOneAddress(t *testing.T)        { runThousandPorts(t, 1) }
func TestThousandPortsOnOneAddressControl(t *testing.T) { runThousandPorts(t, 2) }
