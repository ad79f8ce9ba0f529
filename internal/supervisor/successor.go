package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
)

// A card that wants to hand over sends its supervisor one end of a channel, instead of a first heartbeat. The supervisor
// starts the successor with it, and takes no further part. It adopts the successor if that outlives the card.

const (
	channelVariable = "NSFR_HANDOVER_CHANNEL"
	// successorStartTimeout covers the checks of the executable.
	successorStartTimeout = 3 * versionTimeout
)

// successorAnswer has a PID or an Error.
type successorAnswer struct {
	PID   int    `json:"pid"`
	Error string `json:"error"`
}

// StartSuccessor has the supervisor start the selected executable as the successor of this process, which is card.
func StartSuccessor(chassis config.Chassis, card fabric.Member, channel *os.File) (*os.Process, error) {
	connection, err := net.DialUnix("unix", nil, getLinkAddress(chassis, card.GetMachine()))
	if err != nil {
		return nil, errors.Join(errNoSupervisor, err)
	}
	defer connection.Close()
	if peer, err := getPeerCredentials(connection); err != nil || int(peer.Uid) != os.Geteuid() {
		return nil, errors.Join(errors.New("the supervisor's socket belongs to another user"), err)
	}
	var answer successorAnswer
	_ = connection.SetDeadline(time.Now().Add(successorStartTimeout)) // A failure shows in the write.
	if _, _, err = connection.WriteMsgUnix([]byte{byte(card)}, unix.UnixRights(int(channel.Fd())), nil); err == nil {
		err = json.NewDecoder(connection).Decode(&answer)
	}
	if err != nil {
		return nil, errors.Join(errNoSupervisor, err)
	} else if answer.PID <= 0 {
		return nil, fmt.Errorf("the supervisor cannot start a successor: %s", answer.Error)
	}
	return os.FindProcess(answer.PID)
}

// OpenHandoverChannel returns the channel to the predecessor of this process, or nil if it has none.
func OpenHandoverChannel() *os.File {
	descriptor, err := strconv.Atoi(os.Getenv(channelVariable))
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(descriptor), "handover")
}

func passHandoverChannel(command *exec.Cmd, channel *os.File) {
	command.ExtraFiles = append(command.ExtraFiles, channel)
	command.Env = append(command.Environ(), channelVariable+"="+strconv.Itoa(unix.Stderr+len(command.ExtraFiles)))
}

// serveSuccessor answers the request of the card's process pid, and reports the exit of a successor that is not adopted.
func (c *child) serveSuccessor(connection net.Conn, pid int, channel *os.File) {
	// The fields of c that start uses belong to the goroutine of supervise.
	successor := newChild(c.options, c.files, c.member)
	successor.handoverChannel = channel
	process, err := successor.startBeside(pid, c.history)
	channel.Close()
	if err != nil {
		_ = json.NewEncoder(connection).Encode(successorAnswer{Error: err.Error()}) // The card notices a missing answer.
		return
	}
	defer process.close()
	defer successor.output.Close()
	c.successorPID.Store(int32(process.pid))
	c.logger.Info("successor started", "pid", process.pid, "predecessor_pid", pid)
	_ = json.NewEncoder(connection).Encode(successorAnswer{PID: process.pid})
	connection.Close()
	for !process.waitForExit(time.Second) {
		if c.adoptedPID.Load() == int32(process.pid) {
			return
		}
	}
	if c.successorPID.CompareAndSwap(int32(process.pid), 0); c.adoptedPID.Load() != int32(process.pid) {
		c.logger.Warn("successor exited", "pid", process.pid, "directory", c.directory)
		report, hasCrashed := successor.explainExit(process.pid, nil, successor.output)
		// A card that abandons a handover kills its successor, unless that has already exited for lack of an answer.
		if hasCrashed && (report.Stack != "" || !outlivesSuccessor(pid)) {
			go successor.saveReport(context.Background(), report)
		}
	}
}

// outlivesSuccessor reports whether the card's process pid continues, as it does after it has abandoned a handover.
func outlivesSuccessor(pid int) bool {
	predecessor, err := openProcess(pid)
	if err != nil {
		return false
	}
	defer predecessor.close()
	return !predecessor.waitForExit(effectInterval)
}

// startBeside starts a process while the one with pid runs. That passes it the config history.
func (c *child) startBeside(pid int, history *sharedHistory) (_ *process, err error) {
	if c.member.IsProcessor() {
		return nil, fmt.Errorf("%s is not a card", c.member)
	}
	if c.executable, err = openExecutable(fmt.Sprintf("/proc/%d/exe", pid)); err != nil {
		return nil, err
	}
	defer func() { c.executable.file.Close() }()
	selection, _ := history.addProcess(nil) // Only a reselection can fail.
	defer history.removeProcess()
	command, err := c.start(redundancy.ConfigHistory{ID: selection.id})
	if err != nil {
		c.output.Close()
		return nil, err
	}
	defer command.Process.Release() //nolint:errcheck // reapProcess collects its status.
	return openProcess(command.Process.Pid)
}

// findSuccessor returns the successor of a process that has exited, or 0.
func (c *child) findSuccessor() int { return int(c.successorPID.Load()) }

// followSuccessor makes the executable of the adopted successor pid that of the latest process.
func (c *child) followSuccessor(pid int) {
	c.adoptedPID.Store(int32(pid))
	c.successorPID.CompareAndSwap(int32(pid), 0)
	if running, err := openExecutable(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
		if c.executable != nil {
			c.executable.file.Close()
		}
		c.executable = running
	}
}
