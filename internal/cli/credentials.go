package cli

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/atomicfile"
)

// credentialsFileName, beside the config file, holds the credentials of a router with chassis.machines.
const credentialsFileName = "credentials.pem"

func getCredentialsPath(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), credentialsFileName)
}

func newCredentialsCommand() *cobra.Command {
	return newCommandGroup("credentials", "Write the credentials that the machines of a router share",
		newCredentialsWriter("create", "Write new credentials, for a router that has not started yet",
			func(string) (fabric.Credentials, error) { return fabric.GenerateCredentials() }),
		newCredentialsWriter("export", "Write the credentials with which this machine has started",
			func(configPath string) (fabric.Credentials, error) {
				directory, err := findStateDirectory(configPath)
				if err != nil {
					return fabric.Credentials{}, err
				}
				return fabric.LoadCredentials(directory)
			}),
	)
}

func newCredentialsWriter(name, description string, getCredentials func(configPath string) (fabric.Credentials, error)) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " [FILE]",
		Short: description,
		Long: description + ".\nFILE defaults to " + credentialsFileName + " beside the config file, where `nsfr router` " +
			"reads it on each of\nchassis.machines. An existing file is never replaced.",
		Args: acceptArguments(0, 1),
	}
	configPath := command.Flags().StringP("config", "c", getDefaultConfigPath(), "config `FILE`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := append(arguments, getCredentialsPath(*configPath))[0]
		credentials, err := getCredentials(*configPath)
		if err == nil {
			err = createSecretFile(path, credentials.EncodeFile())
		}
		if err == nil {
			command.PrintErrf("Wrote %s. Copy it to the other machines, and keep it secret.\n", path)
		}
		return err
	}
	return command
}

// createSecretFile fails if path exists, and leaves no partial file.
func createSecretFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}
