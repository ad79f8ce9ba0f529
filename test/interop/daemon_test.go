//go:build interop

package interop

import (
	"os"
	"testing"
)

// daemon is another vendor's BGP implementation.
type daemon struct {
	name string
	// configFile is the name of the template in testdata and of the rendered file.
	configFile string
	// prepare, if set, starts what the BGP process depends on.
	prepare func(n *namespace)
	// getCommand returns the command line of the BGP process, and restartFlags
	// select its graceful-restart mode.
	getCommand   func(n *namespace) []string
	restartFlags []string
}

var (
	bird = daemon{
		name: "bird", configFile: "bird.conf", restartFlags: []string{"-R"},
		getCommand: func(*namespace) []string { return []string{"bird", "-f", "-c", "bird.conf", "-s", "bird.socket"} },
	}
	frr = daemon{
		name: "frr", configFile: "frr.conf", prepare: startZebraAndBFD,
		getCommand: func(n *namespace) []string { return append(getFRRCommand(n, "bgpd", "frr.conf"), "--no_kernel") },
	}
	gobgp = daemon{
		name: "gobgp", configFile: "gobgp.toml", restartFlags: []string{"--graceful-restart"},
		getCommand: func(*namespace) []string { return []string{"gobgpd", "-f", "gobgp.toml", "--pprof-disable"} },
	}
	openbgpd = daemon{
		name: "openbgpd", configFile: "openbgpd.conf",
		// Debian's systemd unit normally creates this chroot directory.
		prepare:    func(n *namespace) { requireNoError(n.t, os.MkdirAll("/run/openbgpd", 0o755)) },
		getCommand: func(*namespace) []string { return []string{"bgpd", "-d", "-v", "-f", "openbgpd.conf"} },
	}
)

func getFRRCommand(n *namespace, program, configFile string) []string {
	return []string{
		"/usr/lib/frr/" + program, "--config_file", n.getPath(configFile), "--log", "stdout", "--log-level", "info",
		"--pid_file", n.getPath(program + ".pid"), "--socket", n.getPath("zebra.socket"),
		"--vty_socket", n.directory, "--vty_port", "0",
	}
}

func startZebraAndBFD(n *namespace) {
	n.writeFile("zebra.conf", "")
	n.start("zebra.log", getFRRCommand(n, "zebra", "zebra.conf")...)
	waitUntil(n.t, "zebra listens", func() bool {
		_, err := os.Stat(n.getPath("zebra.socket"))
		return err == nil
	})
	n.writeFile("bfdd.conf", renderTemplate(n.t, "frr-bfdd.conf", nil))
	n.start("bfdd.log", append(getFRRCommand(n, "bfdd", "bfdd.conf"), "--bfdctl", n.getPath("bfdd.socket"))...)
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
