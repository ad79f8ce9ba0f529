package relay

import (
	"bytes"
	"io"
	"testing"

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
