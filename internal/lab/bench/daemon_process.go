package bench

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"text/template"
	"time"

	"github.com/prometheus/procfs"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/wire/route"
)

const (
	// daemonHoldTime and daemonRestartTime are long enough that no timer limits a slow daemon.
	daemonHoldTime    = time.Hour
	daemonRestartTime = time.Hour
	daemonConfigName  = "daemon.conf"
	daemonLogName     = "daemon.log"
)

//go:embed daemons/*.tmpl
var daemonTemplates embed.FS

// daemonKind describes how to run a daemon in the foreground and in its
// graceful-restart mode, with its files in the working directory. None of them
// listens outside loopback or programs the kernel.
type daemonKind struct {
	defaultBinary string
	arguments     []string
}

var daemonKinds = map[string]daemonKind{
	"bird": {"/usr/sbin/bird", []string{"-f", "-R", "-c", daemonConfigName, "-s", "bird.socket"}},
	"frr": {"/usr/lib/frr/bgpd", []string{
		"--no_zebra", "--no_kernel", "--skip_runas", "--bgp_port", "0", "--vty_port", "0",
		"--vty_socket", ".", "--pid_file", "bgpd.pid", "--config_file", daemonConfigName,
	}},
	"gobgp": {"gobgpd", []string{
		"--graceful-restart", "--config-file", daemonConfigName, "--config-type", "toml",
		"--api-hosts", "127.0.0.1:0", "--pprof-disable", "--pprof-host", "127.0.0.1:0", "--log-level", "warn",
	}},
}

// daemonSettings is the input of a config template.
type daemonSettings struct {
	AS                          uint32
	RouterID                    netip.Addr
	Local                       netip.AddrPort
	Families                    []route.Family
	NextHops                    [route.FamilyCount]netip.Addr
	HoldSeconds, RestartSeconds int
	Neighbors                   []emulator.Config
}

func writeDaemonConfig(directory, name string, neighbors *standaloneNeighbors) error {
	first := neighbors.router.Neighbors[0]
	// BIRD always listens, and needs the port number in its config.
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: first.BGP.Remote.Addr().AsSlice()})
	if err != nil {
		return err
	}
	defer listener.Close()
	settings := daemonSettings{
		AS: neighbors.router.Config.AS, RouterID: neighbors.router.Config.RouterID,
		Local:       netip.AddrPortFrom(first.BGP.Remote.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port()),
		Families:    neighbors.router.Config.Neighbors[0].Families,
		NextHops:    [route.FamilyCount]netip.Addr{first.IPv4.Peer, first.IPv6.Peer},
		HoldSeconds: int(daemonHoldTime.Seconds()), RestartSeconds: int(daemonRestartTime.Seconds()),
	}
	for _, speaker := range neighbors.speakers {
		settings.Neighbors = append(settings.Neighbors, speaker.GetConfig())
	}
	var text bytes.Buffer
	if err := template.Must(template.ParseFS(daemonTemplates, "daemons/"+name+".tmpl")).Execute(&text, settings); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, daemonConfigName), text.Bytes(), 0o644)
}

// daemonProcess is one run of a daemon.
type daemonProcess struct {
	command *exec.Cmd
	// running ends when the process has exited, with that as its cause.
	running context.Context
}

func startDaemonProcess(binary string, kind daemonKind, directory string, cpus []int) (*daemonProcess, error) {
	log, err := os.OpenFile(filepath.Join(directory, daemonLogName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(binary, kind.arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	running, reportExit := context.WithCancelCause(context.Background())
	started := make(chan struct{})
	go func() {
		// Pdeathsig follows the thread that starts the process, so that thread also waits for it.
		reportExit(scheduling.RunWithAffinity(cpus, func() error {
			if err := command.Start(); err != nil {
				return err
			}
			close(started)
			return errors.Join(fmt.Errorf("%s exited", binary), command.Wait())
		}))
	}()
	select {
	case <-started:
		return &daemonProcess{command, running}, nil
	case <-running.Done():
		return nil, context.Cause(running)
	}
}

// kill sends SIGKILL and waits for the exit.
func (d *daemonProcess) kill() {
	_ = d.command.Process.Kill() // It fails only if the process has exited.
	<-d.running.Done()
}

// getUsage returns zeros if the process has exited.
func (d *daemonProcess) getUsage() (cpuSeconds, peakRSSBytes float64) {
	process, err := procfs.NewProc(d.command.Process.Pid)
	if err != nil {
		return 0, 0
	}
	stat, _ := process.Stat()
	status, _ := process.NewStatus()
	return stat.CPUTime(), float64(status.VmHWM)
}
