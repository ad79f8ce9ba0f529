//go:build interop

package interop

import (
	"os"
	"testing"

	"nsfr/test/testbed"
)

// daemon is another vendor's BGP implementation.
type daemon struct {
	name string
	// configFile is the name of the template in testdata and of the rendered file.
	configFile string
	// prepare, if set, starts what the BGP process depends on.
	prepare func(n *testbed.Namespace)
	// getCommand returns the command line of the BGP process, and restartFlags
	// select its graceful-restart mode.
	getCommand   func(n *testbed.Namespace) []string
	restartFlags []string
}

var (
	bird = daemon{
		name: "bird", configFile: "bird.conf", restartFlags: []string{"-R"},
		getCommand: func(*testbed.Namespace) []string {
			return []string{"bird", "-f", "-c", "bird.conf", "-s", "bird.socket"}
		},
	}
	frr = daemon{
		name: "frr", configFile: "frr.conf", prepare: startZebraAndBFD,
		getCommand: func(n *testbed.Namespace) []string { return append(n.GetFRRCommand("bgpd", "frr.conf"), "--no_kernel") },
	}
	gobgp = daemon{
		name: "gobgp", configFile: "gobgp.toml", restartFlags: []string{"--graceful-restart"},
		getCommand: func(*testbed.Namespace) []string { return []string{"gobgpd", "-f", "gobgp.toml", "--pprof-disable"} },
	}
	openbgpd = daemon{
		name: "openbgpd", configFile: "openbgpd.conf",
		// Debian's systemd unit normally creates this chroot directory.
		prepare:    func(n *testbed.Namespace) { testbed.RequireNoError(n.T, os.MkdirAll("/run/openbgpd", 0o755)) },
		getCommand: func(*testbed.Namespace) []string { return []string{"bgpd", "-d", "-v", "-f", "openbgpd.conf"} },
	}
)

func startZebraAndBFD(n *testbed.Namespace) {
	n.StartZebra()
	n.StartFRRDaemon("bfdd", renderTemplate(n.T, "frr-bfdd.conf", nil))
}

// runWithEach runs test as a parallel subtest for each daemon.
func runWithEach(t *testing.T, test func(*testing.T, daemon), daemons ...daemon) {
	t.Parallel()
	for _, d := range daemons {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			test(t, d)
		})
	}
}
