package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/api/fleet"
)

const tokenFileVariable = "NSFR_TOKEN_FILE"

// remoteFlags select a router by its management.listen.
type remoteFlags struct {
	host, tokenFile, fingerprint, certificateFile, inventory string
}

func addRemoteFlags(command *cobra.Command) *remoteFlags {
	var r remoteFlags
	flags := command.Flags()
	flags.StringVar(&r.host, "host", "", "`HOST[:PORT]` of a remote router's management.listen, or its name in the inventory")
	flags.StringVar(&r.inventory, "inventory", "", "inventory `FILE` in which to look up --host (default $"+inventoryVariable+")")
	flags.StringVar(&r.tokenFile, "token-file", "", "`FILE` with the token for --host (default $"+tokenFileVariable+")")
	flags.StringVar(&r.fingerprint, "fingerprint", "", "trust the certificate of --host if it has this `SHA256`, from nsfr show management")
	flags.StringVar(&r.certificateFile, "ca-file", "", "trust the certificate in `FILE`, a copy of the router's certificate.pem")
	command.MarkFlagsMutuallyExclusive("fingerprint", "ca-file")
	command.MarkFlagsMutuallyExclusive("host", "config")
	command.MarkFlagsMutuallyExclusive("host", "state-directory")
	return &r
}

// isRemoteRequested also holds for an empty --host, so that a command never runs on the local router by mistake.
func isRemoteRequested(command *cobra.Command) bool {
	return slices.ContainsFunc([]string{"host", "token-file", "fingerprint", "ca-file", "inventory"}, command.Flags().Changed)
}

func (r *remoteFlags) resolve() (remote api.Remote, err error) {
	if r.host == "" {
		return remote, errors.New("--host is missing or empty")
	}
	if path := cmp.Or(r.inventory, os.Getenv(inventoryVariable)); path != "" && r.fingerprint == "" && r.certificateFile == "" {
		routers, err := fleet.LoadInventory(path, r.tokenFile, os.Getenv(tokenFileVariable))
		if err != nil {
			return remote, err
		}
		index := slices.IndexFunc(routers, func(router fleet.Router) bool { return router.Name == r.host })
		if index < 0 {
			return remote, fmt.Errorf("%s has no router %q: another one needs --fingerprint or --ca-file", path, r.host)
		}
		return routers[index].Remote, nil
	}
	remote = api.Remote{Host: r.host, Fingerprint: r.fingerprint}
	if r.certificateFile != "" {
		if remote.CertificatePEM, err = api.ReadCertificateFile(r.certificateFile); err != nil {
			return remote, err
		}
	}
	tokenFile := cmp.Or(r.tokenFile, os.Getenv(tokenFileVariable))
	if tokenFile == "" {
		return remote, fmt.Errorf("--host needs --token-file FILE or %s", tokenFileVariable)
	}
	remote.Token, err = api.ReadTokenFile(tokenFile)
	return remote, err
}

func (r *remoteFlags) connect(ctx context.Context) (*api.Client, error) {
	remote, err := r.resolve()
	if err != nil {
		return nil, err
	}
	client, err := api.NewRemoteClient(remote)
	if err != nil {
		return nil, err
	}
	err = client.Connect(ctx)
	if untrusted, ok := errors.AsType[*api.UntrustedError](err); ok {
		return nil, fmt.Errorf("the token was not sent to %s: %w\n"+
			"Compare that with `nsfr show management` on the router, and then pass it as --fingerprint", r.host, untrusted)
	}
	return client, err
}
