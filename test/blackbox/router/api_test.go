//go:build blackbox

package router

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// revisionResponse is the union of the fields of the API's config responses and errors.
type revisionResponse struct {
	Revision        int
	RequestID       string `json:"request_id"`
	Comment, Text   string
	Time            time.Time
	ConfirmDeadline time.Time `json:"confirm_deadline"`
	Unchanged       bool
	Duplicate       bool
	Resets          []struct{ Neighbor netip.Addr }
	Code, Message   string
}

var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// sendAPIRequest sends a request to the process with memberIndex, where 0 and 1 are the processors. It uses GET if body is nil.
func (r *router) sendAPIRequest(ctx context.Context, memberIndex int, path string, body any) (*http.Response, error) {
	token, err := os.ReadFile(r.getStatePath("token"))
	if err != nil {
		return nil, err
	}
	method, payload := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(body)
	}
	url := fmt.Sprintf("http://%v%s", netip.AddrPortFrom(r.getHost(0, 1), apiPort+uint16(memberIndex)), path)
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(payload))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	return httpClient.Do(request)
}

// callAPI sends a request, and decodes the response into result. A result of type *[]byte gets the response's bytes.
func (r *router) callAPI(timeout time.Duration, memberIndex int, path string, body, result any) (status int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response, err := r.sendAPIRequest(ctx, memberIndex, path, body)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	if raw, isRaw := result.(*[]byte); isRaw {
		*raw = text
		return response.StatusCode, nil
	}
	return response.StatusCode, json.Unmarshal(text, result)
}

// callActive sends a config request to the active processor.
func (r *router) callActive(path string, body any) (status int, response revisionResponse) {
	r.t.Helper()
	status, err := r.callAPI(time.Minute, r.getRedundancy().Slot, path, body, &response)
	if err != nil {
		r.t.Fatal(err)
	}
	return status, response
}

func (r *router) getConfigText() string {
	text, err := os.ReadFile(r.writeConfig())
	if err != nil {
		r.t.Fatal(err)
	}
	return string(text)
}

func getMemberName(memberIndex int) string {
	if memberIndex < 2 {
		return processorNames[memberIndex]
	}
	return fmt.Sprintf("card-%d", memberIndex-2)
}

// stopProcess kills a process and keeps the supervisor from replacing it until releaseHold is called.
func (r *router) stopProcess(processName string) (releaseHold func()) {
	holdPath := r.getStatePath("hold-" + processName)
	os.WriteFile(holdPath, nil, 0o600)
	r.signalProcessIfRunning(processName, syscall.SIGKILL)
	time.Sleep(100 * time.Millisecond)
	r.signalProcessIfRunning(processName, syscall.SIGKILL)
	return func() { os.Remove(holdPath) }
}

// signalProcessIfRunning sends signal only if the pid file names a member of a supervisor's process group.
func (r *router) signalProcessIfRunning(processName string, signal syscall.Signal) {
	pid, err := r.readPID(processName)
	if err != nil {
		return
	}
	groupID, _ := syscall.Getpgid(pid)
	r.supervisorMutex.Lock()
	defer r.supervisorMutex.Unlock()
	for _, s := range r.supervisors {
		if s.command.Process.Pid == groupID {
			syscall.Kill(pid, signal)
		}
	}
}

func getIntegerSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

// getFabricHost returns an address outside 127.0.0.0/8 if USES_TLS is 1. The runner assigns it to lo.
func (r *router) getFabricHost() netip.Addr {
	if getIntegerSetting("USES_TLS", 0) == 1 {
		return netip.MustParseAddr("192.0.2.200")
	}
	return r.getHost(0, 1)
}

// requestAPI is callAPI for a caller that needs the response's bytes. A status other than 200 is an error.
func (r *router) requestAPI(memberIndex int, timeout time.Duration, path string, body any) (output []byte, err error) {
	status, err := r.callAPI(timeout, memberIndex, path, body, &output)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s: status %d: %s", path, status, bytes.TrimSpace(output))
	}
	return output, err
}
