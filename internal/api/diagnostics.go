package api

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/logqueue"
)

// crashQueryTimeout limits how long a paused process delays ListCrashes.
const crashQueryTimeout = time.Second

// addDiagnosticRoutes serves the files about one process, so that a client needs no access to its machine.
func (s *server) addDiagnosticRoutes(options ServerOptions) {
	handleQuery(s, "GET /v1/crashes", func(*http.Request) ([]crashreport.Report, error) {
		process := options.Member.String()
		if options.Chassis.HasMachines() && (options.Member.IsProcessor() || options.Member.Slot() == 0) {
			process = "" // It speaks for the supervisor of its machine too.
		}
		return crashreport.Load(filepath.Dir(filepath.Clean(options.StateDirectory)), process)
	})
	handleDump(s, "GET /v1/log", "text/plain", func(_ *http.Request, writer io.Writer) error {
		err := logqueue.CopyTail(writer, options.StateDirectory)
		if errors.Is(err, fs.ErrNotExist) {
			return Errorf(ErrNotFound, "%s has no log file, as with --log-to-stderr", options.Member)
		}
		return err
	})
}

// SetStateDirectory names the router's directory on this machine, as OpenClient does. Call it before the first request.
func (c *Client) SetStateDirectory(directory string) { c.stateDirectory = directory }

// ListMembers returns every process of the router.
func (c *Client) ListMembers() (members []fabric.Member) {
	for member := range fabric.CardMember(c.CardCount()) {
		members = append(members, member)
	}
	return members
}

// ListCrashes returns the crash reports of the router, newest first: those in the local state directory,
// which needs no running process, and those of each process that answers.
func (c *Client) ListCrashes(ctx context.Context) (reports []crashreport.Report, err error) {
	if c.isRemote() {
		return decodeResponse[[]crashreport.Report](c.sendToGateway(ctx, "/v1/crashes", nil))
	}
	if c.stateDirectory != "" {
		if reports, err = crashreport.Load(c.stateDirectory, ""); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, crashQueryTimeout)
	defer cancel()
	members := c.ListMembers()
	answers := make([][]crashreport.Report, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() { answers[index], _ = decodeResponse[[]crashreport.Report](c.Open(ctx, member, "/v1/crashes")) })
	}
	queries.Wait()
	reports = append(slices.Concat(answers...), reports...) // The later reads come first, and may have the effect.
	slices.SortStableFunc(reports, crashreport.Compare)
	return slices.CompactFunc(reports, func(a, b crashreport.Report) bool { return crashreport.Compare(a, b) == 0 }), nil
}

// CopyLog writes the end of the log of member. It reads the local file of a process that does not answer.
func (c *Client) CopyLog(ctx context.Context, writer io.Writer, member fabric.Member) error {
	response, err := c.Open(ctx, member, "/v1/log")
	if err == nil {
		defer response.Close()
		_, err = io.Copy(writer, response)
	} else if c.stateDirectory != "" && logqueue.CopyTail(writer, filepath.Join(c.stateDirectory, member.String())) == nil {
		return nil
	}
	return err
}

// OpenActive sends a GET request for path to the active processor, and returns the response body.
func (c *Client) OpenActive(ctx context.Context, path string) (io.ReadCloser, error) {
	return c.sendToActive(ctx, path, nil)
}
