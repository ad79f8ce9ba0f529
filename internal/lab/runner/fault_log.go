package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

const (
	logPipeName = "stderr.fifo"
	// pipePageBytes is the unit in which Linux allocates the buffer of a pipe.
	pipePageBytes = 4096
)

func init() {
	registerFaults(FaultKind{
		Name: "block-log", Target: RouterTarget, inject: blockLog,
		Summary: "fill the pipe to which all processes of the router log, and stop reading it until healed",
		prepare: func(_ Fault, network *topology.Topology, router *topology.Router) error {
			network.File.Routers[router.Index].PipedLog = true
			return nil
		},
	})
}

func blockLog(_ context.Context, i *injection) error {
	pipe := i.router.logPipe
	if pipe == nil {
		return fmt.Errorf("router %s logs to files: set \"piped_log: true\" on it", i.router.Name)
	}
	i.recordLastingEffect(record.Fault{Kind: record.Redundant, Description: "log blocked"})
	i.addRepair(pipe.unblock)
	return pipe.block()
}

// logPipe copies a named pipe to a router's log file, as the journal of a service manager does.
type logPipe struct {
	lab                 *Lab
	source, destination *os.File

	mutex sync.Mutex
	// blockCount is the number of calls of block that unblock has not answered.
	blockCount  int
	stopCopying func()
}

func (r *Router) openLogPipe() (err error) {
	pipe, path := &logPipe{lab: r.lab, blockCount: 1}, filepath.Join(r.Directory, logPipeName)
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	r.logPipe = pipe
	if pipe.source, err = os.OpenFile(path, os.O_RDWR, 0); err != nil {
		return err
	}
	if pipe.destination, err = os.OpenFile(filepath.Join(r.Directory, logName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	return pipe.unblock()
}

// close removes the pipe, on which a reader of the lab's directory would block.
func (p *logPipe) close() error {
	return errors.Join(p.source.Close(), p.destination.Close(), os.Remove(p.source.Name()))
}

// copyLines omits the zero bytes with which block fills the pipe.
func (p *logPipe) copyLines(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { _ = p.source.SetReadDeadline(time.Now()) })() // A pipe supports deadlines.
	for buffer := make([]byte, pipePageBytes); ; {
		length, err := p.source.Read(buffer)
		if err == nil {
			_, err = p.destination.Write(bytes.ReplaceAll(buffer[:length], []byte{0}, nil))
		}
		if err != nil {
			return err
		}
	}
}

func (p *logPipe) block() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blockCount++; p.blockCount == 1 {
		p.stopCopying()
	}
	raw, err := p.source.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		// Single bytes fill a last page that a log line has started.
		for _, filler := range [][]byte{make([]byte, pipePageBytes), {0}} {
			for isFull := false; !isFull; {
				_, err := syscall.Write(int(descriptor), filler)
				isFull = err != nil
			}
		}
	})
}

func (p *logPipe) unblock() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blockCount--; p.blockCount > 0 {
		return nil
	}
	err := p.source.SetReadDeadline(time.Time{})
	p.stopCopying = p.lab.runInBackground(p.copyLines)
	return err
}
