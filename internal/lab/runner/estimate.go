package runner

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/topology"
)

// The cost model. journal/fleet-density.md, journal/stuck-process-faults.md and journal/backbone-of-120.md have its measurements.
const (
	bytesPerProcess = 4 << 20
	// bytesPerCardPrefix is one FIB entry, bytesPerRouterPrefix a loaded processor's
	// state for a prefix, and bytesPerPath its copy of a received route with its attributes.
	bytesPerCardPrefix   = 20
	bytesPerRouterPrefix = 280
	bytesPerPath         = 12
	bytesPerNeighbor     = 128 << 10
	// maxLinkTableCount bounds the tables that a router receives from others, which send only best paths.
	maxLinkTableCount = 18
	// A processor has threadsPerProcessor beside its GOMAXPROCS. The lab's own processes have threadsPerLab and threadsPerLabCPU.
	threadsPerSupervisor = 5
	threadsPerProcessor  = 12
	threadsPerCard       = 5.5
	threadsPerLab        = 64
	threadsPerLabCPU     = 3
	// idleCoresPerProcess is mostly heartbeats, and idleCoresPerNeighbor is BFD at both ends.
	idleCoresPerProcess  = 0.004
	idleCoresPerNeighbor = 0.0007
	// maximumBurstLoad is the share of the CPUs above which a recovery during a burst
	// does not end. On 32 cores, 96 full-table routers (81%) recover and 108 (91%) do not.
	maximumBurstLoad = 0.88
	burstRate        = 20_000
	// A burst of burstRate changes/s costs burstCores where it enters, and more wherever its best paths spread.
	burstCores            = 1.5
	burstCoresPerCard     = 0.01
	burstCoresPerNeighbor = 0.002
	// descriptorsPerNeighbor are a listener and a connection in the lab process, which exceed those in the probe process.
	descriptorsPerNeighbor = 2
	descriptorReserve      = 256
	gibibyte               = 1 << 30
)

// Estimate is what one machine's share of a topology needs.
type Estimate struct {
	RouterCount, NeighborCount, PrefixCount int
	ProcessCount, ThreadCount               int
	// PathCount is the number of routes that the routers receive.
	PathCount   int64
	MemoryBytes int64
	// IdleCores is the CPU load without churn or probes, and BurstCores that during a burst.
	IdleCores, BurstCores float64
	// DescriptorCount is the number of files that the lab process opens.
	DescriptorCount int
	// HostPortCount is the number of ports on the machine's host address.
	HostPortCount int
}

// EstimateResources returns the needs of one machine, for a table of prefixCount prefixes.
func EstimateResources(network *topology.Topology, machine, prefixCount int) Estimate {
	estimate := Estimate{PrefixCount: prefixCount, HostPortCount: network.HostPortCounts[machine]}
	routers := network.GetRoutersOn(machine)
	estimate.ThreadCount = threadsPerLab + threadsPerLabCPU*runtime.NumCPU()
	for _, router := range routers {
		cardCount := router.Config.Chassis.CardCount
		tableCount := float64(min(router.CountLinks(topology.LinkKind.HasSession), maxLinkTableCount))
		for _, neighbor := range router.Neighbors {
			if !neighbor.Feed.Empty {
				tableCount += cmp.Or(neighbor.Feed.Fraction, 1)
			}
		}
		estimate.RouterCount++
		estimate.NeighborCount += len(router.Neighbors)
		estimate.ProcessCount += 1 + fabric.ProcessorCount + cardCount
		estimate.ThreadCount += threadsPerSupervisor + int(float64(cardCount)*threadsPerCard) +
			fabric.ProcessorCount*(threadsPerProcessor+getProcessorParallelism(runtime.NumCPU(), len(routers)))
		estimate.BurstCores += float64(cardCount)*burstCoresPerCard + float64(len(router.Neighbors))*burstCoresPerNeighbor
		pathCount := int64(tableCount * float64(prefixCount))
		estimate.PathCount += pathCount
		estimate.MemoryBytes += int64(prefixCount*cardCount)*bytesPerCardPrefix +
			fabric.ProcessorCount*(int64(prefixCount)*bytesPerRouterPrefix+pathCount*bytesPerPath)
	}
	estimate.MemoryBytes += int64(estimate.ProcessCount)*bytesPerProcess +
		int64(estimate.NeighborCount)*int64(bytesPerNeighbor+prefixCount/2)
	estimate.IdleCores = float64(estimate.ProcessCount)*idleCoresPerProcess + float64(estimate.NeighborCount)*idleCoresPerNeighbor
	estimate.BurstCores += estimate.IdleCores + burstCores
	estimate.DescriptorCount = estimate.NeighborCount*descriptorsPerNeighbor + estimate.ProcessCount + descriptorReserve
	return estimate
}

func (e Estimate) String() string {
	return fmt.Sprintf("routers %d, processes %d, emulated neighbors %d, prefixes %d; "+
		"needs about %.1f GiB, %.1f cores (%.1f at 20,000 changes/s), %d file descriptors and %d host ports",
		e.RouterCount, e.ProcessCount, e.NeighborCount, e.PrefixCount, float64(e.MemoryBytes)/gibibyte, e.IdleCores, e.BurstCores, e.DescriptorCount, e.HostPortCount)
}

// capacity is what a machine has left for a lab.
type capacity struct {
	memoryBytes                            int64
	descriptorCount, threadCount, cpuCount int
}

func (e Estimate) checkAgainstMachine(churnRate int) error {
	available, err := measureCapacity()
	if err != nil {
		return fmt.Errorf("read the limits of this machine: %w", err)
	}
	return e.checkAgainst(available, churnRate)
}

func measureCapacity() (capacity, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return capacity{}, err
	}
	var descriptors syscall.Rlimit
	var information syscall.Sysinfo_t
	memory, memoryErr := system.Meminfo()
	pidLimits, pidErr := system.SysctlInts("kernel.pid_max")
	if err := errors.Join(memoryErr, pidErr, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors), syscall.Sysinfo(&information)); err != nil {
		return capacity{}, err
	}
	if memory.MemAvailableBytes == nil || len(pidLimits) == 0 {
		return capacity{}, errors.New("/proc has no MemAvailable or no kernel.pid_max")
	}
	return capacity{int64(*memory.MemAvailableBytes), int(min(descriptors.Cur, 1<<30)), pidLimits[0] - int(information.Procs), runtime.NumCPU()}, nil
}

func (e Estimate) checkAgainst(available capacity, churnRate int) error {
	var shortages []error
	if e.MemoryBytes > available.memoryBytes {
		shortages = append(shortages, fmt.Errorf("it needs about %.1f GiB of memory, and %.1f GiB are available",
			float64(e.MemoryBytes)/gibibyte, float64(available.memoryBytes)/gibibyte))
	}
	if e.DescriptorCount > available.descriptorCount {
		shortages = append(shortages, fmt.Errorf("it needs %d file descriptors, and the hard limit (ulimit -n -H) is %d",
			e.DescriptorCount, available.descriptorCount))
	}
	if e.ThreadCount > available.threadCount {
		shortages = append(shortages, fmt.Errorf("it needs about %d threads, and kernel.pid_max leaves %d", e.ThreadCount, available.threadCount))
	}
	if e.IdleCores > float64(available.cpuCount) {
		shortages = append(shortages, fmt.Errorf("it needs about %.1f cores while idle, and %d are available", e.IdleCores, available.cpuCount))
	}
	spreadCores := e.IdleCores + (e.BurstCores-e.IdleCores-burstCores)*float64(churnRate)/burstRate
	if usableCores := maximumBurstLoad * float64(available.cpuCount); churnRate > 0 && spreadCores > usableCores {
		shortages = append(shortages, fmt.Errorf("it needs about %.1f cores to spread %d changes/s to every router, and %d cores leave no time for a recovery above %.1f",
			spreadCores, churnRate, available.cpuCount, usableCores))
	}
	if len(shortages) == 0 {
		return nil
	}
	return fmt.Errorf("the lab does not fit this machine; use fewer routers, neighbors or prefixes, or more machines:\n%w", errors.Join(shortages...))
}
