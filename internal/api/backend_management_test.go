package api

import (
	"context"
	"net/netip"

	"nsfr/internal/config"
)

func (*memoryBackend) ListBMPStations(context.Context) ([]BMPStation, error) {
	return []BMPStation{{Address: netip.MustParseAddrPort("192.0.2.7:1790"), State: StationUp}}, nil
}

func (b *memoryBackend) GetManagement() (settings ManagementSettings, changed <-chan struct{}) {
	if committed, err := b.GetConfig(context.Background(), 0); err == nil {
		router, _ := config.ParseCommitted(committedName, []byte(committed.Text))
		settings = ManagementSettings{Revision: committed.Revision.Revision, Management: router.Management}
	}
	return settings, nil
}

func (b *memoryBackend) GetRevisionBound() uint64 {
	settings, _ := b.GetManagement()
	return max(settings.Revision, b.votedRevision)
}
