package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"nsfr/internal/fabric"
	"nsfr/internal/processor"
)

func newProcessorCommand() *cobra.Command {
	return newProcessCommand("processor", "Run one route processor", fabric.ProcessorMember, func(ctx context.Context, settings processSettings) error {
		if settings.slot < 0 || settings.slot >= fabric.ProcessorCount {
			return fmt.Errorf("--slot %d is neither 0 nor 1", settings.slot)
		}
		return processor.Run(ctx, processor.Options{
			Slot:           settings.slot,
			StateDirectory: settings.stateDirectory,
			Chassis:        settings.Chassis,
			StartupConfig:  settings.StartupConfig,
			Credentials:    settings.Credentials,
			Logger:         settings.logger,
		})
	})
}
