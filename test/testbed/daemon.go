package testbed

import "os"

// StartBIRD runs BIRD with configText.
func (n *Namespace) StartBIRD(configText string) (kill func()) {
	return n.Start("bird.log", "bird", "-f", "-c", n.WriteFile("bird.conf", configText), "-s", "bird.socket")
}

// RunBIRDCommand returns the output of birdc, such as that of "show protocols".
func (n *Namespace) RunBIRDCommand(command string) (string, error) {
	return n.TryRun("birdc", "-s", n.GetPath("bird.socket"), command)
}

// StartZebra precedes every other daemon of FRR.
func (n *Namespace) StartZebra() {
	n.StartFRRDaemon("zebra", "")
	WaitUntil(n.T, "zebra listens", func() bool {
		_, err := os.Stat(n.GetPath("zebra.socket"))
		return err == nil
	})
}

// StartFRRDaemon runs a daemon of FRR, such as "bgpd", "bfdd" or "isisd", with its own configText.
func (n *Namespace) StartFRRDaemon(program, configText string) (kill func()) {
	n.WriteFile(program+".conf", configText)
	return n.Start(program+".log", n.GetFRRCommand(program, program+".conf")...)
}

// GetFRRCommand returns the command line of a daemon of FRR, whose sockets are in Directory.
func (n *Namespace) GetFRRCommand(program, configFile string) []string {
	command := []string{
		"/usr/lib/frr/" + program, "--config_file", n.GetPath(configFile), "--log", "stdout", "--log-level", "info",
		"--pid_file", n.GetPath(program + ".pid"), "--socket", n.GetPath("zebra.socket"),
		"--vty_socket", n.Directory, "--vty_port", "0",
	}
	if program == "bfdd" {
		return append(command, "--bfdctl", n.GetPath("bfdd.socket"))
	}
	return command
}

// RunFRRCommand returns the output of vtysh, such as that of "show bgp summary json".
func (n *Namespace) RunFRRCommand(command string) (string, error) {
	return n.TryRun("vtysh", "--vty_socket", n.Directory, "--command", command)
}
