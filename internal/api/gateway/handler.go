package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

// maximumAttemptCount applies to a GET request whose processor dies or loses its role before it answers.
const maximumAttemptCount = 3

func newHandler(client *api.Client, logger *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /v1/router", api.NewQueryHandler(func(*http.Request) (api.RouterInfo, error) {
		return api.RouterInfo{CardCount: client.CardCount()}, nil
	}))
	mux.Handle("GET /v1/health", newQueryHandler(client.GetHealth))
	mux.Handle("GET /v1/crashes", newQueryHandler(client.ListCrashes))
	mux.Handle("GET /metrics", newMetricsHandler(client))
	mux.HandleFunc(api.ProcessPathPrefix+"{name}/", func(writer http.ResponseWriter, request *http.Request) {
		name := request.PathValue("name")
		member, err := fabric.ParseMember(name)
		if err != nil || !slices.Contains(client.ListMembers(), member) {
			api.WriteError(writer, api.Errorf(api.ErrNotFound, "%q is not a process of this router, such as processor-0 or card-0", name))
			return
		}
		proxy := newProxy(logger, func(request *http.Request) (*http.Response, error) { return client.Forward(member, request) })
		http.StripPrefix(api.ProcessPathPrefix+name, proxy).ServeHTTP(writer, request)
	})
	mux.Handle("/", newProxy(logger, func(request *http.Request) (*http.Response, error) { return forwardToActive(client, request) }))
	return mux
}

func newQueryHandler[Result any](query func(context.Context) (Result, error)) http.Handler {
	return api.NewQueryHandler(func(request *http.Request) (Result, error) { return query(request.Context()) })
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newProxy streams both bodies, so the gateway's memory does not grow with a config or a table.
func newProxy(logger *slog.Logger, forward roundTripper) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:   func(*httputil.ProxyRequest) {},
		Transport: forward,
		ErrorLog:  slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			switch _, isDefinite := errors.AsType[*api.Error](err); {
			case isDefinite:
			case request.Method == http.MethodGet:
				err = api.Errorf(api.ErrUnreachable, "%v", err)
			default:
				err = api.Errorf(api.ErrOutcomeUnknown, "outcome unknown: %v", err)
			}
			api.WriteError(writer, err)
		},
	}
}

// forwardToActive waits out a takeover.
func forwardToActive(client *api.Client, request *http.Request) (*http.Response, error) {
	for attempt := 1; ; attempt++ {
		active, err := client.FindActive(request.Context())
		if err != nil {
			return nil, err
		}
		response, err := client.Forward(fabric.ProcessorMember(active.Slot), request)
		hasFailed := err != nil || response.StatusCode == http.StatusServiceUnavailable
		if !hasFailed || request.Method != http.MethodGet || attempt == maximumAttemptCount {
			return response, err
		}
		if err == nil {
			response.Body.Close()
		}
	}
}
