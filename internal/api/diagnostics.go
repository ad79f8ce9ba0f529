package api

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/logqueue"
)

// crashQueryTimeout limits how long a paused process delays ListCrashes.
const crashQueryTimeout = time.Second

// reportsForMachine reports whether member serves all crash reports of its machine, including those of the supervisor.
func reportsForMachine(chassis *config.Chassis, member fabric.Member) bool {
	return chassis.HasMachines() && (member.IsProcessor() || member.Slot() == 0)
}

// addDiagnosticRoutes serves the files about one process, so that a client needs no access to its machine.
func (s *server) addDiagnosticRoutes(options ServerOptions) {
	handleQuery(s, "GET /v1/crashes", func(*http.Request) ([]crashreport.Report, error) {
		process := options.Member.String()
		if reportsForMachine(&options.Chassis, options.Member) {
			process = ""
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
// which needs no running process, and those of each process that answers. Another machine
// that does not answer gets a report with CauseUnreachable.
func (c *Client) ListCrashes(ctx context.Context) ([]crashreport.Report, error) {
	if c.isRemote() {
		return decodeResponse[[]crashreport.Report](c.sendToGateway(ctx, "/v1/crashes", nil))
	}
	return c.collectCrashes(ctx, c.ListMembers())
}

// hasLocalDirectory reports whether the files of member are on this machine.
func (c *Client) hasLocalDirectory(member fabric.Member) bool {
	_, err := os.Stat(filepath.Join(c.stateDirectory, member.String()))
	return c.stateDirectory != "" && err == nil
}

func (c *Client) collectCrashes(ctx context.Context, members []fabric.Member) (reports []crashreport.Report, err error) {
	if c.stateDirectory != "" {
		if reports, err = crashreport.Load(c.stateDirectory, ""); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, crashQueryTimeout)
	defer cancel()
	answers := make([][]crashreport.Report, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() {
			var err error
			answers[index], err = decodeResponse[[]crashreport.Report](c.Open(ctx, member, "/v1/crashes"))
			if err != nil && reportsForMachine(&c.chassis, member) && !c.hasLocalDirectory(member) {
				answers[index] = []crashreport.Report{{
					Process: member.String(), Time: time.Now(), Cause: crashreport.CauseUnreachable, Detail: err.Error(),
					Effect: &crashreport.Effect{Summary: "unknown: run `nsfr show crashes` on its machine"},
				}}
			}
		})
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
