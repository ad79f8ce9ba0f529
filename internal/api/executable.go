package api

import (
	"cmp"
	"context"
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
	// Running and RunningVersion are those of the answering process. The other fields belong to its machine.
	Running        string            `json:"running"`
	RunningVersion ExecutableVersion `json:"running_version"`
	Stored         []string          `json:"stored"`
	release.Selection
}

// ExecutableAction is a step that concerns one stored executable.
type ExecutableAction string

// The actions.
const (
	// ActionCheckState fails unless it can read the state that the machine has stored, and the process could be replaced.
	ActionCheckState ExecutableAction = "check-state"
	// ActionRestart replaces a process with one that runs it. A standby exits, and a card hands over to its successor.
	ActionRestart ExecutableAction = "restart"
	// ActionFinish ends its trial, and makes the supervisor run it.
	ActionFinish ExecutableAction = "finish"
)

// CardUpgrader is a CardBackend whose process can be replaced while it forwards.
type CardUpgrader interface {
	// HandOver passes the card to a process of the selected executable, and ends this one. After an error this one goes on.
	HandOver(ctx context.Context) error
}

type selectRequest struct {
	// Previous is the digest of the executable to which a crash during the trial returns the machine.
	Previous string `json:"previous"`
}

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
		return ExecutableStatus{running, GetOwnVersion(), s.releases.List(), s.releases.GetSelection()}, err
	})
	s.handleExecutable("PUT", "", func(request *http.Request, digest string) error {
		return s.releases.Add(digest, request.Body, func(path string) error {
			_, err := decodeVersion(release.RunFile(request.Context(), path, "", "version", "--json"))
			return err
		})
	})
	s.handleExecutable("POST", "/"+ActionCheckState, func(request *http.Request, digest string) error {
		version, err := decodeVersion(s.releases.Run(request.Context(), digest, "version", "--json"))
		if err != nil {
			return err
		}
		return cmp.Or(version.CheckState(s.releases.RouterDirectory), s.checkRestart(digest))
	})
	handleCommand(s, "POST "+executablesPath+"{digest}/select", func(request *http.Request, body selectRequest) (struct{}, error) {
		return s.runUpgradeStep(request, func(_ *http.Request, digest string) error { return s.releases.Select(digest, body.Previous) })
	})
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

// checkRestart fails if this process is a processor that must exit to run the executable with digest, and would not be replaced.
func (s *server) checkRestart(digest string) error {
	member := s.options.Member
	path := release.GetHoldPath(s.releases.RouterDirectory, member.String())
	running, _ := release.GetOwnDigest() // An unknown digest differs from every other.
	if _, err := os.Stat(path); err == nil && member.IsProcessor() && running != digest {
		return fmt.Errorf("%s is held, so the supervisor would not start it again: remove %s", member, path)
	}
	return nil
}

func (s *server) handleExecutable(method string, suffix ExecutableAction, handle func(*http.Request, string) error) {
	handleQuery(s, method+" "+executablesPath+"{digest}"+string(suffix), func(request *http.Request) (struct{}, error) {
		return s.runUpgradeStep(request, handle)
	})
}

func (s *server) runUpgradeStep(request *http.Request, handle func(*http.Request, string) error) (struct{}, error) {
	s.logger.Info("upgrade step requested", "method", request.Method, "path", request.URL.Path, "user", GetUser(request.Context()))
	if err := handle(request, request.PathValue("digest")); err != nil {
		return struct{}{}, convertError(err, ErrRefused)
	}
	return struct{}{}, nil
}

func (h cardHandler) addUpgradeRoutes(s *server) {
	s.handleExecutable("POST", "/"+ActionRestart, func(request *http.Request, digest string) error {
		upgrader, canHandOver := h.backend.(CardUpgrader)
		switch running, _ := release.GetOwnDigest(); { // An unknown digest differs from every other.
		case running == digest:
			return nil
		case s.releases.GetSelection().Digest != digest:
			return fmt.Errorf("the executable %.12s is not selected", digest)
		case !canHandOver:
			return fmt.Errorf("%s cannot hand over to a successor", s.options.Member)
		}
		return upgrader.HandOver(request.Context())
	})
}

func (h *processorHandler) addUpgradeRoutes(s *server) {
	s.handleExecutable("POST", "/"+ActionRestart, func(_ *http.Request, digest string) error {
		if h.backend.GetRole().Role == RoleActive || s.releases.GetSelection().Digest != digest {
			return fmt.Errorf("only a standby restarts, and only while the executable %.12s is selected", digest)
		} else if err := s.checkRestart(digest); err != nil {
			return err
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
		version, err := decodeVersion(s.releases.Run(ctx, digest, "version", "--json"))
		if err == nil && !committed.ConfirmDeadline.IsZero() {
			err = fmt.Errorf("revision %d is unconfirmed, so the config may still change", committed.Revision.Revision)
		} else if err == nil {
			if err = h.checkConfigSupport(ctx, s.releases, digest, version, committed.Text); err != nil {
				err = fmt.Errorf("version %s cannot run the committed config: %w", version.Version, err)
			}
		}
		if err != nil {
			return version, convertError(err, ErrRefused)
		}
		return version, nil
	})
}

func (h *processorHandler) checkConfigSupport(
	ctx context.Context, releases release.Store, digest string, version ExecutableVersion, text string,
) error {
	h.parseMutex.Lock()
	router, err := h.backend.ParseConfig(committedName, []byte(text))
	h.parseMutex.Unlock()
	if err == nil {
		err = fabric.CheckSettings(router, version.Newest)
	}
	// The command applies the rules for a new config, which a committed one with warnings fails in any release.
	if err != nil || router.CheckNew() != nil {
		return err
	}
	path, err := releases.FindPath(digest)
	if err != nil {
		return err
	}
	return release.CheckConfig(ctx, path, text)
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

// SelectExecutable starts the trial of an executable on the machine of member. A crash during it selects previous.
func (c *Client) SelectExecutable(ctx context.Context, member fabric.Member, digest, previous string) error {
	_, err := decodeResponse[struct{}](c.send(ctx, member, executablesPath+digest+"/select", selectRequest{previous}))
	return err
}

// UseExecutable takes one step of an upgrade at member.
func (c *Client) UseExecutable(ctx context.Context, member fabric.Member, digest string, action ExecutableAction) error {
	_, err := decodeResponse[struct{}](c.send(ctx, member, executablesPath+digest+"/"+string(action), struct{}{}))
	return err
}
