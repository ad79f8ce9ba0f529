package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
)

const (
	// processTimeout bounds the wait for a process to start, exit or become active.
	processTimeout      = 30 * time.Second
	cpuOversubscription = 16
	// requestTimeout bounds one status request.
	requestTimeout = 3 * time.Second
)

// Router is a running router of this machine.
type Router struct {
	*topology.Router
	// Directory holds the config file, the supervisor's log and StateDirectory.
	Directory      string
	StateDirectory string
	Client         *api.Client
	// Speakers is indexed like Neighbors.
	Speakers []*emulator.Speaker

	lab        *Lab
	getChurner func() *emulator.Churner
	// lastRedundancy is the last answer of an active processor.
	lastRedundancy atomic.Pointer[api.Redundancy]
	effects        effectSet
	logMutex       sync.Mutex
	configs        configState
	usage          usageState
	markers        routerMarkers
	// installedBinaries has the Value of each past upgrade as a key.
	installedBinaries sync.Map
	// logPipe is nil unless the topology sets PipedLog.
	logPipe *logPipe
	// hadMemoryLimit is set by the first limit-memory fault.
	hadMemoryLimit atomic.Bool

	// initialCounters is what the speakers had received by the end of the cold start.
	initialCounters emulator.ReceiveCounters

	// mutex guards the fields below.
	mutex sync.Mutex
	// injections are the faults that have not healed.
	injections []*injection
	// processorLossCounts counts, by slot, the faults that disable a processor.
	processorLossCounts [fabric.ProcessorCount]int
	controlOutageEnds   []func()
	// outdatedRedundancy is the lastRedundancy of a processor that has failed since.
	outdatedRedundancy *api.Redundancy
	stopChurn          func()
}

func newRouter(lab *Lab, spec *topology.Router) *Router {
	router := &Router{Router: spec, lab: lab, Directory: filepath.Join(lab.Directory, RoutersName, spec.Name)}
	router.StateDirectory = filepath.Join(router.Directory, topology.StateDirectoryName)
	for _, neighbor := range spec.Neighbors {
		router.Speakers = append(router.Speakers, lab.GetSpeaker(neighbor))
	}
	router.getChurner = sync.OnceValue(func() *emulator.Churner {
		return emulator.NewChurner(router.Speakers, lab.options.Seed<<16+uint64(spec.Index))
	})
	router.lastRedundancy.Store(&api.Redundancy{})
	router.configs.committed.Store(spec.Config)
	return router
}

// GetChurner returns the churner of the router's speakers.
func (r *Router) GetChurner() *emulator.Churner { return r.getChurner() }

// GetConfigPath returns the file that "nsfr show --config" takes.
func (r *Router) GetConfigPath() string { return filepath.Join(r.Directory, configName) }

// getBinaryPath returns the router's own link to the binary, which an upgrade replaces.
func (r *Router) getBinaryPath() string { return filepath.Join(r.Directory, binaryName) }

func (r *Router) start(ctx context.Context) error {
	if err := os.Mkdir(r.Directory, 0o700); err != nil {
		return err
	}
	if err := errors.Join(atomicfile.Write(r.GetConfigPath(), r.ConfigText), os.Link(r.lab.getBinaryPath(), r.getBinaryPath())); err != nil {
		return err
	}
	if r.lab.Topology.File.Routers[r.Index].PipedLog {
		if err := r.openLogPipe(); err != nil {
			return err
		}
	}
	if err := r.startSupervisor(); err != nil {
		return err
	}
	err := wait.Retry(ctx, processTimeout, func(context.Context) (err error) {
		r.Client, err = api.OpenClient(r.StateDirectory)
		return err
	})
	if err != nil {
		return fmt.Errorf("router %s did not start, see %s: %w", r.Name, filepath.Join(r.Directory, logName), err)
	}
	return nil
}

func (r *Router) startSupervisor() error {
	process := launcher.Process{
		Arguments:   []string{r.getBinaryPath(), "router", "--config", r.GetConfigPath()},
		LogPath:     filepath.Join(r.Directory, logName),
		CPUs:        r.lab.options.RouterCPUs,
		Environment: r.lab.getRouterEnvironment(),
	}
	if r.logPipe != nil {
		process.Arguments, process.LogPath = append(process.Arguments, "--log-to-stderr"), r.logPipe.source.Name()
	}
	_, err := r.lab.launcher.StartProcess(process)
	return err
}

// getRouterEnvironment tells routers with what they share their CPUs, and limits the threads
// of each processor if they are many. A router can still use several times its share of the CPUs.
func (l *Lab) getRouterEnvironment() (environment []string) {
	routerCPUs, emulatorCPUs := l.options.RouterCPUs, l.options.EmulatorCPUs
	if len(routerCPUs) == 0 || len(emulatorCPUs) == 0 || slices.ContainsFunc(routerCPUs, func(cpu int) bool { return slices.Contains(emulatorCPUs, cpu) }) {
		environment = append(environment, scheduling.KeepPriorityVariable+"=1")
	}
	if len(l.Routers) > 1 {
		environment = append(environment, scheduling.SharedMachineVariable+"=1")
	}
	if len(l.Routers) <= cpuOversubscription {
		return environment
	}
	cpuCount := cmp.Or(len(l.options.RouterCPUs), runtime.NumCPU())
	return append(environment, fmt.Sprintf("GOMAXPROCS=%d", getProcessorParallelism(cpuCount, len(l.Routers))))
}

// getProcessorParallelism returns the GOMAXPROCS with which a processor starts, if routerCount routers share cpuCount CPUs.
func getProcessorParallelism(cpuCount, routerCount int) int {
	return min(cpuCount, max(1, cpuCount*cpuOversubscription/routerCount))
}

func (r *Router) getLastActive() Process { return Process(r.lastRedundancy.Load().Slot) }

func (r *Router) findActive(ctx context.Context) error {
	_, err := r.getRedundancy(ctx)
	return err
}

func (r *Router) waitForActive(ctx context.Context) error {
	return wait.Retry(ctx, processTimeout, r.findActive)
}

// describeProcess adds the role to the name of a processor.
func (r *Router) describeProcess(process Process) string {
	switch {
	case !process.IsProcessor():
		return process.String()
	case process == r.getLastActive():
		return process.String() + " (active)"
	default:
		return process.String() + " (standby)"
	}
}

// GetPeerAddress returns the address of the BGP neighbor behind port.
func (r *Router) GetPeerAddress(port Port) netip.Addr {
	if port.Neighbor != nil {
		return port.Neighbor.IPv4.Address
	}
	near, _ := port.Link.GetEnds(r.Router)
	return near.IPv4.Peer
}

// SetChurn makes the router's emulated neighbors send changesPerSecond in all. 0 stops them.
func (r *Router) SetChurn(changesPerSecond int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopChurn != nil {
		r.stopChurn()
		r.stopChurn = nil
	}
	if changesPerSecond > 0 {
		churner := r.GetChurner()
		r.stopChurn = r.lab.runInBackground(func(ctx context.Context) error {
			churner.Run(ctx, changesPerSecond)
			return nil
		})
	}
}
