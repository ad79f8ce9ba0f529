package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
)

// ServeGateway passes the authorized requests of listener to handler, always over TLS. It accepts the router's
// own token and those of tokens. If the caller closes listener, running requests finish until ctx ends.
func ServeGateway(ctx context.Context, listener net.Listener, options ServerOptions, tokens TokenSource, handler http.Handler) error {
	defer listener.Close()
	tlsConfig, err := options.Credentials.NewServerTLSConfig()
	if err != nil {
		return err
	}
	s := &server{mux: http.NewServeMux(), token: []byte(options.Credentials.Token), tokens: tokens}
	s.mux.Handle("/", handler)
	httpServer := newHTTPServer(s, options.Logger)
	defer context.AfterFunc(ctx, func() { httpServer.Close() })()
	err = httpServer.Serve(tls.NewListener(&limitedListener{Listener: listener}, tlsConfig))
	if errors.Is(err, net.ErrClosed) || errors.Is(err, http.ErrServerClosed) {
		_ = httpServer.Shutdown(ctx) // The end of ctx closes the remaining connections.
		return nil
	}
	return err
}
