package runner

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/barrier"
	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/stallmonitor"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/yamlfile"
)

const (
	// Labs use 127.N.0.0/16, with N from firstLoopbackNetwork.
	firstLoopbackNetwork = 32
	loopbackNetworkCount = 220
	// reservationPort is bound on the first address of a lab's network.
	reservationPort = 16100
)

// Start launches this machine's share of file and waits until the network has
// converged. It is collective. On failure it leaves no process behind.
func Start(ctx context.Context, file *topology.File, options Options) (*Lab, error) {
	l := &Lab{options: options, startedAt: time.Now(), machines: &barrier.Group{}}
	l.background, l.cancelBackground = context.WithCancelCause(context.WithoutCancel(ctx))
	err := l.prepare(file)
	for _, stage := range []func(context.Context) error{l.joinMachines, l.startMonitor, l.startNeighbors, l.startRouters} {
		if err == nil {
			err = stage(ctx)
		}
	}
	if err != nil {
		return nil, errors.Join(err, l.Close(err))
	}
	return l, nil
}

func (l *Lab) addCleanup(cleanup func() error) { l.cleanups = append(l.cleanups, cleanup) }

// prepare does everything that can refuse the lab before a process starts.
func (l *Lab) prepare(file *topology.File) error {
	if count := file.GetMachineCount(); l.options.Machine < 0 || l.options.Machine >= count {
		return fmt.Errorf("machine index %d is outside 0 to %d", l.options.Machine, count-1)
	}
	network, err := l.reserveLoopbackNetwork()
	if err != nil {
		return err
	}
	placement := topology.Placement{LoopbackNetwork: network, Hosts: l.options.Hosts, Ports: l.options.Ports, SharesUDPEndpoints: true}
	if l.Topology, err = topology.Expand(file, placement); err != nil {
		return err
	}
	l.startsEmpty = l.Topology.HasISIS() && arePartialFeedsDecisive(l.Topology)
	l.options.Name = cmp.Or(l.options.Name, l.Topology.Name)
	if l.Universe, err = workload.NewUniverse(l.Topology.Workload); err != nil {
		return err
	}
	for _, note := range l.Universe.Notes {
		l.Logf("%s", note)
	}
	estimate := EstimateResources(l.Topology, l.options.Machine, l.Universe.Len())
	l.Logf("%s: %s", l.options.Name, estimate)
	if err := estimate.checkAgainstMachine(l.options.PeakChurnRate); err != nil {
		return err
	}
	if err := l.createDirectory(); err != nil {
		return err
	}
	l.Logf("logs and record in %s", l.Directory)
	if estimate.RouterCount > cpuOversubscription && len(l.options.EmulatorCPUs) == 0 {
		// In bulk mode, the hundreds of busy threads of a fleet would leave the lab under 2% of a saturated
		// machine, and it would record events seconds late (journal/backbone-of-120.md).
		return nil
	}
	return scheduling.EnterBulkMode(l.options.EmulatorCPUs)
}

// reserveLoopbackNetwork binds a socket in a network that no other lab uses. It
// starts at a random one, to avoid the lingering connections of earlier labs.
func (l *Lab) reserveLoopbackNetwork() (network uint8, err error) {
	for _, offset := range rand.Perm(loopbackNetworkCount) {
		network = uint8(firstLoopbackNetwork + offset)
		endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, network, 0, 1}), reservationPort)
		var socket *net.UDPConn
		if socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(endpoint)); err == nil {
			l.addCleanup(socket.Close)
			return network, nil
		}
	}
	return 0, fmt.Errorf("none of the %d loopback networks for labs is free: %w", loopbackNetworkCount, err)
}

func (l *Lab) joinMachines(ctx context.Context) error {
	text, err := yamlfile.Marshal(l.Topology.File)
	if err != nil {
		return err
	}
	if len(l.options.Hosts) > 1 {
		l.Logf("machine %d waits for the other %d", l.options.Machine, len(l.options.Hosts)-1)
	}
	ports := l.Topology.Placement.Ports
	fingerprint := sha256.Sum256(fmt.Append(text, l.options.Seed, l.options.Hosts, ports, string(l.options.Schedule)))
	machines, err := barrier.Join(ctx, barrier.Options{
		Hosts: l.options.Hosts, Machine: l.options.Machine, Port: ports.First, Fingerprint: fmt.Sprintf("%x", fingerprint),
		OnDelay: func(machine int, step string) { l.Logf("waiting for machine %d at step %q", machine, step) },
	})
	if err != nil {
		return err
	}
	l.machines = machines
	return l.startRecording(ctx)
}

func (l *Lab) startMonitor(context.Context) error {
	settings := stallmonitor.Settings{Machine: l.options.Machine}
	for _, host := range l.options.Hosts {
		settings.Endpoints = append(settings.Endpoints, netip.AddrPortFrom(host, l.Topology.Placement.Ports.First))
	}
	return scheduling.RunOnReservedThread(func() error {
		stop, err := stallmonitor.Start(l.newSessionLeader("lab", MonitorCommand), settings, l.Recorder)
		if err == nil {
			l.addCleanup(stop)
		}
		return err
	})
}

// newSessionLeader returns a command that runs nsfr in a session of its own. A
// kernel with autogroups shares the CPU between it and all routers together.
func (l *Lab) newSessionLeader(arguments ...string) *exec.Cmd {
	command := exec.Command(l.getBinaryPath(), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command
}

func (l *Lab) startRouters(ctx context.Context) (err error) {
	if l.launcher, err = launcher.Start(exec.Command(l.getBinaryPath(), "lab", LauncherCommand)); err != nil {
		return err
	}
	l.stopRoutersOnce = sync.OnceValue(l.stopRouters)
	l.addCleanup(l.stopRoutersOnce)
	for _, proxy := range l.Topology.Proxies {
		if proxy.Machine == l.options.Machine {
			if err := l.launcher.StartProxy(proxy); err != nil {
				return err
			}
		}
	}
	l.routers = make([]*Router, len(l.Topology.Routers))
	for _, spec := range l.Topology.GetRoutersOn(l.options.Machine) {
		l.routers[spec.Index] = newRouter(l, spec)
		l.Routers = append(l.Routers, l.routers[spec.Index])
	}
	l.announceMarkers()
	l.LaunchedAt = time.Now()
	if err := l.runColdStart(ctx); err != nil {
		return err
	}
	l.runInBackground(l.sampleUsage)
	if err := l.WaitUntilQuiet(ctx, l.options.StartTimeout); err != nil {
		return fmt.Errorf("cold start: %w\n%s", err, l.Diagnose(ctx))
	}
	l.ColdStart = time.Since(l.LaunchedAt)
	l.Logf("converged %.1f s after launch", l.ColdStart.Seconds())
	l.Recorder.AddMeasurement("cold_start_seconds", "", l.ColdStart.Seconds())
	if err := l.calibrateMarkers(ctx); err != nil {
		return fmt.Errorf("calibrate the markers: %w", err)
	}
	if err := l.forEachRouter(func(router *Router) error { return router.saveDisks(ctx) }); err != nil {
		return err
	}
	return l.startObserving(ctx)
}

func (l *Lab) stopRouters() error {
	err := l.launcher.Close()
	for _, router := range l.Routers {
		if router.Client != nil {
			router.Client.Close()
		}
		if router.logPipe != nil {
			err = errors.Join(err, router.logPipe.close())
		}
	}
	return err
}

// forEachRouter calls visit for the routers of this machine, one at a time for each CPU.
func (l *Lab) forEachRouter(visit func(*Router) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, router := range l.Routers {
		group.Go(func() error { return visit(router) })
	}
	return group.Wait()
}
