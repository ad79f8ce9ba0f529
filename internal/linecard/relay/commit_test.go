package relay

import (
	"bytes"
	"io"
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/wire/bgp"
)

func TestConnectionWithOutdatedSettingsGetsACeaseInATakeover(t *testing.T) {
	for name, isProtected := range map[string]bool{"protected": true, "unprotected": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCard(t)
			c.neighbors[0].SettingsHash = 1
			if err := c.relay.SetNeighbors(c.neighbors); err != nil {
				t.Fatal(err)
			}
			neighborEnd, _, _ := c.connectWithParameters(cardlink.SessionParameters{
				GracefulRestart: true, ShutdownNotification: []byte("Cease"), SettingsHash: c.neighbors[0].SettingsHash + 1,
			})
			if !isProtected {
				c.relay.Retain(firstEpoch, nil)
			}
			c.relay.SetEpoch(secondEpoch, true)
			c.relay.Retain(secondEpoch, nil)
			expected := bgp.NewNotification(bgp.ConfigurationChange).Append(nil)
			if output, err := io.ReadAll(neighborEnd); !bytes.Equal(output, expected) {
				t.Errorf("the connection ended with %x and error %v, expected %x", output, err, expected)
			}
		})
	}
}

func TestUnprotectedConnectionWaitsForTheSettingsOfACommit(t *testing.T) {
	for _, outcome := range []string{"removed", "kept", "unknown"} {
		t.Run(outcome, func(t *testing.T) {
			c := newTestCard(t)
			hashes := map[netip.Addr]uint64{c.neighbors[0].Address: 7}
			c.relay.SetSettingsHashes(1, hashes)
			neighborEnd, _, _ := c.connectWithParameters(cardlink.SessionParameters{GracefulRestart: true, ShutdownNotification: []byte("Cease"), SettingsHash: 7})
			c.relay.Retain(firstEpoch, nil)
			c.relay.SetConfigRevision(2)
			startTime := time.Now()
			c.relay.SetEpoch(secondEpoch, true)
			c.relay.Retain(secondEpoch, nil)
			var expected []byte
			switch outcome {
			case "removed":
				c.relay.SetSettingsHashes(2, nil)
				expected = bgp.NewNotification(bgp.ConfigurationChange).Append(nil)
			case "kept":
				c.relay.SetSettingsHashes(2, hashes)
			}
			output, err := io.ReadAll(neighborEnd)
			if elapsed := time.Since(startTime); !bytes.Equal(output, expected) || elapsed > 2*maxRestartDelay || (elapsed >= maxRestartDelay) != (outcome == "unknown") {
				t.Errorf("the connection ended after %v with %x and error %v, expected %x", elapsed, output, err, expected)
			}
		})
	}
}
