package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/release"
)

// These are the steps of an upgrade, which package upgrade orders. Each process serves them for its machine.
const (
	executablesPath = "/v1/executables/"
	// uploadTimeout replaces bodyTimeout for an executable.
	uploadTimeout = 10 * time.Minute
	// restartDelay lets the response leave before the process exits.
	restartDelay = 20 * time.Millisecond
)

// ExecutableStatus names executables by their SHA-256 digests.
type ExecutableStatus struct {
	// Running is that of the answering process. The other fields belong to its machine.
	Running string   `json:"running"`
	Stored  []string `json:"stored"`
	release.Selection
}

// ExecutableVersion is what an executable says about itself.
type ExecutableVersion struct {
	Version        string `json:"version"`
	FabricProtocol int    `json:"fabric_protocol"`
}

// ExecutableAction is a step that concerns one stored executable.
type ExecutableAction string

// The actions.
const (
	// ActionSelect starts its trial.
	ActionSelect ExecutableAction = "select"
	// ActionRestart ends the process of the standby, whose replacement then runs it.
	ActionRestart ExecutableAction = "restart"
	// ActionFinish ends its trial, and makes the supervisor run it.
	ActionFinish ExecutableAction = "finish"
)

// extendUploadTimeout applies to the gateway and to a process alike.
func extendUploadTimeout(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPut && strings.Contains(request.URL.Path, executablesPath) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(uploadTimeout)) // The shorter deadline remains.
	}
}

// Unwrap gives an http.ResponseController the connection.
func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func newReleaseStore(options ServerOptions) release.Store {
	return release.Store{RouterDirectory: filepath.Dir(filepath.Clean(options.StateDirectory)), InstalledPath: release.GetInstalledPath()}
}

func (s *server) addExecutableRoutes() {
	handleQuery(s, "GET /v1/executables", func(*http.Request) (ExecutableStatus, error) {
		running, err := release.GetOwnDigest()
		return ExecutableStatus{Running: running, Stored: s.releases.List(), Selection: s.releases.GetSelection()}, err
	})
	s.handleExecutable("PUT", "", func(request *http.Request, digest string) error {
		return s.releases.Add(digest, request.Body, func(path string) error {
			_, err := decodeVersion(release.RunFile(request.Context(), path, "", "version", "--json"))
			return err
		})
	})
	s.handleExecutable("POST", "/"+ActionSelect, func(_ *http.Request, digest string) error { return s.releases.Select(digest) })
	s.handleExecutable("POST", "/"+ActionFinish, func(_ *http.Request, digest string) error {
		return s.releases.Update(func(selection *release.Selection) error {
			if selection.Digest != digest {
				return fmt.Errorf("the executable %.12s is not selected", digest)
			}
			selection.IsOnTrial, selection.AwaitsSupervisor = false, true
			return nil
		})
	})
}

func (s *server) handleExecutable(method string, suffix ExecutableAction, handle func(*http.Request, string) error) {
	handleQuery(s, method+" "+executablesPath+"{digest}"+string(suffix), func(request *http.Request) (struct{}, error) {
		s.logger.Info("upgrade step requested", "method", method, "path", request.URL.Path, "user", GetUser(request.Context()))
		if err := handle(request, request.PathValue("digest")); err != nil {
			return struct{}{}, convertError(err, ErrRefused)
		}
		return struct{}{}, nil
	})
}

// decodeVersion takes the result of "nsfr version --json". It fails unless that executable can join this process.
func decodeVersion(output []byte, err error) (version ExecutableVersion, _ error) {
	switch {
	case err != nil:
		return version, fmt.Errorf("the executable does not run on the router: %w", err)
	case json.Unmarshal(output, &version) != nil || version.Version == "":
		return version, Errorf(ErrRefused, "the executable is not nsfr: it does not report its version")
	case version.FabricProtocol != fabric.ProtocolVersion:
		return version, fmt.Errorf("version %s speaks fabric protocol %d, and the router %d: that needs a restart of the whole router",
			version.Version, version.FabricProtocol, fabric.ProtocolVersion)
	}
	return version, nil
}

func (h *processorHandler) addUpgradeRoutes(s *server) {
	s.handleExecutable("POST", "/"+ActionRestart, func(_ *http.Request, digest string) error {
		if h.backend.GetRole().Role == RoleActive || s.releases.GetSelection().Digest != digest {
			return fmt.Errorf("only a standby restarts, and only while the executable %.12s is selected", digest)
		}
		time.AfterFunc(restartDelay, func() {
			if h.backend.GetRole().Role != RoleActive {
				_ = syscall.Kill(os.Getpid(), syscall.SIGTERM) // A process may always signal itself.
			}
		})
		return nil
	})
	handleQuery(s, "POST "+executablesPath+"{digest}/check", func(request *http.Request) (ExecutableVersion, error) {
		ctx, digest := request.Context(), request.PathValue("digest")
		committed, err := h.backend.GetConfig(ctx, 0)
		if err != nil {
			return ExecutableVersion{}, err
		}
		version, err := decodeVersion(s.releases.Run(ctx, digest, "", "version", "--json"))
		// The check applies the rules for a new config, which a committed one with warnings fails in any release.
		if err == nil && len(h.listWarnings(committed.Text)) == 0 {
			if _, err = s.releases.Run(ctx, digest, committed.Text, "config", "check", "/dev/stdin"); err != nil {
				err = fmt.Errorf("version %s cannot run the committed config: %w", version.Version, err)
			}
		}
		if err != nil {
			return version, convertError(err, ErrRefused)
		}
		return version, nil
	})
}

// GetExecutableStatus describes the executables of member and its machine.
func (c *Client) GetExecutableStatus(ctx context.Context, member fabric.Member) (ExecutableStatus, error) {
	return decodeResponse[ExecutableStatus](c.Open(ctx, member, "/v1/executables"))
}

// UploadExecutable stores content on the machine of member, if it runs there and speaks the router's fabric protocol.
func (c *Client) UploadExecutable(ctx context.Context, member fabric.Member, digest string, content io.Reader) error {
	_, err := decodeResponse[struct{}](c.send(ctx, member, executablesPath+digest, content))
	return err
}

// CheckExecutable fails unless an executable that both processors have can run the committed config.
func (c *Client) CheckExecutable(ctx context.Context, digest string) (ExecutableVersion, error) {
	return decodeResponse[ExecutableVersion](c.sendToActive(ctx, executablesPath+digest+"/check", struct{}{}))
}

// UseExecutable takes one step of an upgrade at member.
func (c *Client) UseExecutable(ctx context.Context, member fabric.Member, digest string, action ExecutableAction) error {
	_, err := decodeResponse[struct{}](c.send(ctx, member, executablesPath+digest+"/"+string(action), struct{}{}))
	return err
}
