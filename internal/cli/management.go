package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/config"
)

func newShowManagementCommand() *cobra.Command {
	command := &cobra.Command{Use: "management", Short: "Show the management endpoint, the certificate's fingerprint and the tokens"}
	return newQueryCommand(command, func(ctx context.Context, call invocation) (api.ManagementStatus, error) {
		return call.client.GetManagement(ctx)
	}, func(output *textOutput, status api.ManagementStatus) {
		output.printField("Listen", chooseText(status.Listen.IsValid(), status.Listen.String(), "not configured"))
		output.printField("Problem", status.Problem)
		output.printField("Fingerprint", status.Fingerprint)
		if len(status.Tokens) > 0 {
			output.printLine("")
			output.printRow("Token", "Role")
		}
		for _, token := range status.Tokens {
			output.printRow(token.Name, token.Role)
		}
	})
}

func newTokenCommand() *cobra.Command {
	var role config.TokenRole
	var roleText, path string
	create := &cobra.Command{
		Use:   "create NAME --role read|admin --token-file FILE",
		Short: "Write a new random token to a file, and print the config that authorizes it",
		Example: "  nsfr token create operations --role admin --token-file operations.token > token.yaml\n" +
			"  nsfr config commit --merge token.yaml",
		Args: acceptArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := errors.Join(config.CheckTokenName(arguments[0]), role.UnmarshalText([]byte(roleText))); err != nil {
				return err
			}
			secret := rand.Text()
			if err := writeNewFile(path, secret+"\n"); err != nil {
				return err
			}
			return printResult(command, config.Token{Name: arguments[0], Role: role, SHA256: config.HashToken(secret)},
				func(output *textOutput, token config.Token) {
					output.printLine("management:\n  tokens:\n    - {name: %q, role: %s, sha256: %q}", token.Name, token.Role, token.SHA256)
				})
		},
	}
	create.Flags().StringVar(&roleText, "role", string(config.RoleRead), "`ROLE` of the token: read or admin")
	create.Flags().StringVar(&path, "token-file", "", "new `FILE` for the token, readable only by its owner")
	create.MarkFlagsOneRequired("token-file")
	addJSONFlag(create)
	return newCommandGroup("token", "Create API tokens", create)
}

// writeNewFile never replaces a file, which may hold a token that routers still accept.
func writeNewFile(path, content string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(file, content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		os.Remove(path)
	}
	return err
}
