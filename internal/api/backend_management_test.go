package api

import (
	"context"

	"nsfr/internal/config"
)

func (*memoryBackend) ListBMPStations(context.Context) ([]BMPStation, error) { return nil, nil }

func (b *memoryBackend) GetManagement() (settings ManagementSettings, changed <-chan struct{}) {
	if committed, err := b.GetConfig(context.Background(), 0); err == nil {
		router, _ := config.ParseCommitted(committedName, []byte(committed.Text))
		settings = ManagementSettings{Revision: committed.Revision.Revision, Management: router.Management}
	}
	return settings, nil
}
