package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"os"
	"time"

	"golang.org/x/sync/semaphore"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/logqueue"
	"nsfr/internal/platform/release"
)

// Limits that keep clients from exhausting a process.
const (
	maximumHeaderSize = 16 << 10
	// maximumBodySize leaves room for the JSON escapes of the largest config.
	maximumBodySize = 64 << 20
	// A body below smallBodySize, such as a confirmation, never waits for memory.
	smallBodySize = 64 << 10
	// bodyMemoryLimit bounds the summed size of the larger bodies being handled.
	bodyMemoryLimit  = 2 * maximumBodySize
	maximumDumpCount = 4

	headerTimeout = 5 * time.Second
	bodyTimeout   = 30 * time.Second
	// writeTimeout applies to each write, so a dump lasts as long as its client reads.
	writeTimeout = time.Minute
	idleTimeout  = time.Minute
)

// ServerOptions identifies the process that serves the API.
type ServerOptions struct {
	Chassis     config.Chassis
	Member      fabric.Member
	Credentials fabric.Credentials
	Logger      *slog.Logger
	// StateDirectory is that of the process.
	StateDirectory string
}

// Handler is the set of endpoints of one kind of process.
type Handler interface {
	addRoutes(server *server)
	collectMetrics(ctx context.Context, sink metricSink)
}

// GetAddress returns the endpoint on which member serves the API.
func GetAddress(chassis config.Chassis, member fabric.Member) netip.AddrPort {
	return chassis.GetProcessEndpoint(chassis.API, int(member))
}

// Serve answers requests until ctx ends, and then returns nil.
func Serve(ctx context.Context, options ServerOptions, handler Handler) error {
	address := GetAddress(options.Chassis, options.Member).String()
	listener, _, err := inherit.Listen("api", func() (net.Listener, error) { return net.Listen("tcp", address) })
	if err != nil {
		return fmt.Errorf("API of %s: %w", options.Member, err)
	}
	return serveListener(ctx, listener, options, handler)
}

func serveListener(ctx context.Context, listener net.Listener, options ServerOptions, handler Handler) error {
	defer listener.Close()
	tlsConfig, err := options.Credentials.NewServerTLSConfig()
	if err != nil {
		return err
	}
	listener = &limitedListener{Listener: listener}
	if GetAddress(options.Chassis, options.Member).Addr().IsLoopback() {
		listener = optionalTLSListener{listener, tlsConfig}
	} else {
		listener = tls.NewListener(listener, tlsConfig)
	}
	httpServer := newHTTPServer(newServer(options, handler), options.Logger)
	defer context.AfterFunc(ctx, func() { httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// newHTTPServer needs a listener whose connections wrap a *limitedConnection.
func newHTTPServer(s *server, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: s,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection.(interface{ NetConn() net.Conn }).NetConn())
		},
		// ServeHTTP must authenticate "OPTIONS *" too.
		DisableGeneralOptionsHandler: true,
		MaxHeaderBytes:               maximumHeaderSize,
		ReadHeaderTimeout:            headerTimeout,
		ReadTimeout:                  bodyTimeout,
		IdleTimeout:                  idleTimeout,
		ErrorLog:                     slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

// connectionKey stores the *limitedConnection of a request in its context.
type connectionKey struct{}

// server authenticates requests and holds the limits that its endpoints share.
type server struct {
	mux *http.ServeMux
	// token is the router's own, and tokens, unless nil, has the named ones.
	token  []byte
	tokens TokenSource
	// confirmEpoch is nil, or Backend.ConfirmEpoch.
	confirmEpoch func(context.Context) error
	options      ServerOptions
	logger       *slog.Logger
	releases     release.Store
	dumpSlots    *semaphore.Weighted
	bodyMemory   *semaphore.Weighted
}

func newServer(options ServerOptions, handler Handler) *server {
	s := &server{
		mux:        http.NewServeMux(),
		token:      []byte(options.Credentials.Token),
		options:    options,
		logger:     options.Logger,
		releases:   newReleaseStore(options),
		dumpSlots:  semaphore.NewWeighted(maximumDumpCount),
		bodyMemory: semaphore.NewWeighted(bodyMemoryLimit),
	}
	process := Process{Name: options.Member.String(), PID: os.Getpid(), Version: buildinfo.GetVersion(), StartedAt: time.Now()}
	handleQuery(s, "GET /v1/process", func(*http.Request) (Process, error) {
		current := process
		current.DroppedLogLines = logqueue.GetDroppedLineCount()
		return current, nil
	})
	s.mux.Handle("GET /metrics", newMetricsHandler(handler))
	s.mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	s.mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	s.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		WriteError(writer, Errorf(ErrNotFound, "%s has no endpoint %s %q", options.Member, request.Method, request.URL.Path))
	})
	s.addDiagnosticRoutes(options)
	s.addExecutableRoutes()
	handleCommand(s, "POST "+listenCheckPath, func(_ *http.Request, change listenChange) (struct{}, error) {
		return struct{}{}, change.check()
	})
	handler.addRoutes(s)
	return s
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer = deadlineWriter{writer}
	if getHeaderSize(request) > maximumHeaderSize {
		writer.Header().Set("Connection", "close")
		http.Error(writer, http.StatusText(http.StatusRequestHeaderFieldsTooLarge), http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	ctx, err := s.authorize(request)
	if err != nil {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writer.Header().Set("Connection", "close")
		WriteError(writer, err)
		return
	}
	connection := request.Context().Value(connectionKey{}).(*limitedConnection)
	if !connection.beginRequest() {
		writer.Header().Set("Connection", "close")
		WriteError(writer, Errorf(ErrBusy, "%d requests are already running", maximumConnectionCount))
		return
	}
	defer connection.endRequest()
	extendUploadTimeout(writer, request)
	// URL.Query omits a malformed parameter, which would widen the request.
	if _, err := url.ParseQuery(request.URL.RawQuery); err != nil {
		WriteError(writer, Errorf(ErrInvalid, "query %q: %v", request.URL.RawQuery, err))
		return
	}
	if s.confirmEpoch != nil && request.Header.Get(currentEpochHeader) != "" {
		if err := s.confirmEpoch(ctx); err != nil {
			WriteError(writer, err)
			return
		}
	}
	s.mux.ServeHTTP(writer, request.WithContext(ctx))
}

// getHeaderSize returns the bytes of the request line and the fields, without optional whitespace.
// http.Server.MaxHeaderBytes admits up to two read buffers more than its value.
func getHeaderSize(request *http.Request) int {
	size := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len(request.Host) + len("  \r\nHost: \r\n\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
	}
	return size
}

// deadlineWriter fails a write that a client does not read within writeTimeout.
type deadlineWriter struct {
	http.ResponseWriter
}

func (w deadlineWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}
