package launcher

import (
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/platform/scheduling"
	"nsfr/internal/testutil"
)

const serveArgument = "serve-as-launcher"

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != serveArgument {
		os.Exit(m.Run())
	}
	if err := Serve(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// runScript returns the launcher of a shell script, and the number that it prints.
func runScript(t *testing.T, script string) (client *Client, number int) {
	client, err := Start(exec.Command(os.Args[0], serveArgument))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "log")
	if _, err := client.StartProcess(Process{Arguments: []string{"/bin/sh", "-c", script}, LogPath: path}); err != nil {
		t.Fatal(err)
	}
	testutil.WaitUntil(t, "the script prints a number", func() bool {
		text, _ := os.ReadFile(path)
		number, err = strconv.Atoi(strings.TrimSpace(string(text)))
		return err == nil
	})
	return client, number
}

func TestCloseKillsAPausedOrphan(t *testing.T) {
	client, pid := runScript(t, "sleep 600 & kill -STOP $!; echo $!")
	testutil.WaitUntil(t, "the launcher adopts the orphan", func() bool { return isChild(pid, client.command.Process.Pid) })
	if err := client.Close(); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
		t.Errorf("process %d still exists: %v", pid, err)
	}
}

func TestChildrenKeepTheInitialPriority(t *testing.T) {
	before, expected := runScript(t, "nice")
	err := scheduling.EnterBulkMode(nil)
	after, actual := runScript(t, "nice")
	if err := errors.Join(err, before.Close(), after.Close()); err != nil || actual != expected {
		t.Errorf("nice value is %d with error %v, expected %d", actual, err, expected)
	}
}
