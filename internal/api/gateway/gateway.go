// Package gateway serves management.listen: one API endpoint for a whole router.
//
//	client --TLS--> gateway --> the active processor      /v1/...
//	                        --> any one process           /processes/NAME/...
//	                        --> all processes, merged     /metrics, /v1/crashes
//
// It runs in the supervisor, so no takeover moves the endpoint or closes a client's connection, and it
// answers while both processors are dead. It holds no routing state. One goroutine for each processor
// follows the committed settings, and a file keeps them for a start without processors. They may be
// outdated, so each request with a named token is checked against the other processes (tokens.go).
package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/wait"
)

const (
	settingsFileName = "management.json"
	// redialDelay follows a request to a processor that is not running, and retryDelay any other failure.
	redialDelay = 200 * time.Millisecond
	retryDelay  = 2 * time.Second
	// fallbackDelay is how long a start waits for a processor before it serves the saved settings, which may be outdated.
	fallbackDelay = 2 * time.Second
)

type gateway struct {
	ctx     context.Context
	options api.ServerOptions
	client  *api.Client
	handler http.Handler
	// settings is never nil. Only applySettings changes it, and signals needsSave.
	settings  atomic.Pointer[api.ManagementSettings]
	needsSave wait.Signal

	// mutex guards the listener, which is nil or listens on address.
	mutex    sync.Mutex
	listener net.Listener
	address  netip.AddrPort
	// problem says why address is not the configured one.
	problem string
}

func newGateway(ctx context.Context, options api.ServerOptions, client *api.Client) *gateway {
	g := &gateway{ctx: ctx, options: options, client: client, handler: newHandler(client, options.Logger), needsSave: wait.NewSignal()}
	g.settings.Store(g.loadSettings())
	return g
}

// Run serves the router of client until ctx ends. options.StateDirectory is that of the router.
func Run(ctx context.Context, options api.ServerOptions, client *api.Client) {
	g := newGateway(ctx, options, client)
	for slot := range fabric.ProcessorCount {
		go g.followProcessor(slot)
	}
	go g.saveSettings()
	_ = wait.Sleep(ctx, fallbackDelay) // The loop ends with ctx.
	for ctx.Err() == nil {
		g.mutex.Lock()
		g.moveListener()
		g.mutex.Unlock()
		_ = wait.Sleep(ctx, retryDelay)
	}
}

func (g *gateway) getSettingsPath() string {
	return filepath.Join(g.options.StateDirectory, settingsFileName)
}

func (g *gateway) loadSettings() *api.ManagementSettings {
	settings := new(api.ManagementSettings)
	content, err := os.ReadFile(g.getSettingsPath())
	if err == nil {
		err = json.Unmarshal(content, settings)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.options.Logger.Warn("ignoring the saved management settings", "path", g.getSettingsPath(), "error", err)
		return new(api.ManagementSettings)
	}
	return settings
}

// saveSettings has a goroutine of its own, so that a hung disk delays no commit.
func (g *gateway) saveSettings() {
	for {
		select {
		case <-g.needsSave:
		case <-g.ctx.Done():
			return
		}
		content, err := json.Marshal(g.settings.Load())
		if err == nil {
			err = atomicfile.Write(g.getSettingsPath(), content)
		}
		if err != nil {
			os.Remove(g.getSettingsPath()) // It may name an abandoned endpoint.
			g.options.Logger.Warn("cannot save the management settings", "error", err)
		}
	}
}

func (g *gateway) followProcessor(slot int) {
	var report api.GatewayReport
	for g.ctx.Err() == nil {
		settings, err := g.client.WatchManagement(g.ctx, slot, report)
		report = api.GatewayReport{}
		if err == nil {
			report = g.applySettings(settings)
		}
		if _, isRefused := errors.AsType[*api.Error](err); isRefused {
			_ = wait.Sleep(g.ctx, retryDelay)
		} else if report.Revision == 0 {
			_ = wait.Sleep(g.ctx, redialDelay)
		}
	}
}

// applySettings returns the zero report for the settings of a processor that is behind. Only the active one can
// lower the revision, as in a new config history.
func (g *gateway) applySettings(settings api.ManagementSettings) api.GatewayReport {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current := g.settings.Load()
	if settings.Revision == 0 || settings.Revision < current.Revision && !settings.IsActive {
		return api.GatewayReport{}
	}
	g.settings.Store(&settings)
	// The saved tokens count only if their revision is the latest.
	if !settings.Equal(current.Management) || settings.Revision != current.Revision && settings.Listen.IsValid() {
		g.needsSave.Notify()
	}
	g.moveListener()
	return api.GatewayReport{Revision: settings.Revision, Problem: g.problem, Listen: g.address}
}

// moveListener keeps the previous endpoint while the configured one is unusable, so that a remote
// operator can correct it. The caller holds g.mutex.
func (g *gateway) moveListener() {
	configured, previous := g.settings.Load().Listen, g.address
	if configured == previous {
		g.problem = ""
		return
	}
	err := g.listen(configured)
	if err != nil && configured.Port() == previous.Port() { // The two may overlap.
		_ = g.listen(netip.AddrPort{}) // Closing cannot fail.
		if err = g.listen(configured); err != nil {
			err = errors.Join(err, g.listen(previous))
		}
	}
	if err == nil {
		g.problem = ""
		g.options.Logger.Info("management endpoint changed", "listen", configured)
	} else if err.Error() != g.problem {
		g.problem = err.Error()
		g.options.Logger.Error("cannot serve management.listen", "error", err)
	}
}

// listen replaces the listener with one on address, or with none if that is invalid.
func (g *gateway) listen(address netip.AddrPort) (err error) {
	var listener net.Listener
	if address.IsValid() {
		if listener, err = net.Listen("tcp", address.String()); err != nil {
			return err
		}
		go g.serve(listener)
	}
	if g.listener != nil {
		g.listener.Close()
	}
	g.listener, g.address = listener, address
	return nil
}

func (g *gateway) serve(listener net.Listener) {
	if err := api.ServeGateway(g.ctx, listener, g.options, g, g.handler); err != nil {
		g.options.Logger.Error("the management endpoint has failed", "error", err)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.listener == listener {
			g.listener, g.address = nil, netip.AddrPort{} // Run opens it again.
		}
	}
}
