package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/platform/failpoint"
)

type versionReport struct {
	api.ExecutableVersion
	GoVersion  string `json:"go_version"`
	Failpoints bool   `json:"failpoints"`
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the versions of this binary and of its fabric protocol",
		Args:  acceptArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			report := versionReport{api.GetOwnVersion(), runtime.Version(), failpoint.Available}
			return printResult(command, report, func(output *textOutput, report versionReport) {
				output.printField("Version", report.Version)
				output.printField("Go", report.GoVersion)
				output.printField("Fabric protocol", fmt.Sprint(report.Versions))
				output.printField("State format", fmt.Sprint(report.StateFormat))
				if report.Failpoints {
					output.printField("Failpoints", "included, so this binary is only for tests")
				}
			})
		},
	}
	addJSONFlag(command)
	return command
}
