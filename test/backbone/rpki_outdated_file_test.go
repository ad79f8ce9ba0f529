//go:build interop

package backbone

import (
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

// The records arrive while processor 0 is out of service. The cache then fails, and the router restarts with both
// processors. Processor 1 has the records on its disk, so the restart must not change them.
func TestRestartKeepsRPKIRecordsThatOneProcessorMissed(t *testing.T) { runRestartWithRecords(t, true) }

// Both processors store the records.
func TestRestartKeepsRPKIRecordsThatOneProcessorMissedControl(t *testing.T) {
	runRestartWithRecords(t, false)
}

// runRestartWithRecords uses several routers, because either processor can win the election after the restart.
func runRestartWithRecords(t *testing.T, holdsProcessor bool) {
	t.Parallel()
	const routerCount = 6
	for range routerCount {
		if !t.Run("router", func(t *testing.T) { checkRestartWithRecords(t, holdsProcessor) }) {
			return
		}
	}
}

func checkRestartWithRecords(t *testing.T, holdsProcessor bool) {
	const configText = `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 2}
rpki: {caches: ["127.0.0.1:3323"]}
`
	local := testbed.NewNamespace(t, "router")
	router := testbed.StartRouter(local, configText)
	isRunning := func(member fabric.Member) bool {
		_, isFound := supervisor.FindProcess(router.GetProcessDirectory(member))
		return isFound
	}
	if router.WaitUntilReady().Slot == 0 {
		_, err := router.RunCLI("switchover", "--wait")
		testbed.RequireNoError(t, err)
	}
	holdPath := router.WriteFile("state/hold-processor-0", "")
	if holdsProcessor {
		router.SignalProcessor(0, syscall.SIGTERM)
		testbed.WaitUntil(t, "processor 0 has stopped", func() bool { return !isRunning(fabric.ProcessorMember(0)) })
	}
	stopCache := startOneRecordCache(local)
	testbed.WaitForResult(router, "the router has the record", func(status api.RPKIStatus) bool {
		return status.Caches[0].RecordCount == 1
	}, "show", "rpki")
	stopCache()

	router.SignalSupervisor(syscall.SIGTERM)
	testbed.WaitUntil(t, "every process has stopped", func() bool {
		processIDs, err := testbed.RunCommand(exec.Command("ip", "netns", "pids", local.Name))
		// The list has this process if Namespace.Call has run on its main thread.
		isOther := func(id string) bool { return id != strconv.Itoa(os.Getpid()) }
		return err == nil && !slices.ContainsFunc(strings.Fields(processIDs), isOther)
	})
	testbed.RequireNoError(t, os.Remove(holdPath))
	router = testbed.StartRouter(local, configText)
	slot := router.WaitUntilReady().Slot
	if count := testbed.QueryRouter[api.RPKIStatus](router, "show", "rpki").Caches[0].RecordCount; count != 1 {
		t.Errorf("processor %d is active after the restart and has %d records, expected 1", slot, count)
	}
}

// startOneRecordCache answers the first Reset Query on 127.0.0.1:3323, and accepts no further connection.
func startOneRecordCache(n *testbed.Namespace) (stop func()) {
	var listener net.Listener
	testbed.RequireNoError(n.T, n.Call(func() (err error) {
		listener, err = net.Listen("tcp", "127.0.0.1:3323")
		return err
	}))
	defer listener.Close()
	connection, err := listener.Accept()
	testbed.RequireNoError(n.T, err)
	_, err = io.ReadFull(connection, make([]byte, 8))
	testbed.RequireNoError(n.T, err)
	_, err = connection.Write([]byte{
		0, 3, 0, 1, 0, 0, 0, 8, // Cache Response
		0, 4, 0, 0, 0, 0, 0, 20, 1, 24, 24, 0, 198, 51, 100, 0, 0, 0, 0xfb, 0xf0, // 198.51.100.0/24, AS 64496
		0, 7, 0, 1, 0, 0, 0, 12, 0, 0, 0, 1, // End of Data
	})
	testbed.RequireNoError(n.T, err)
	return func() { connection.Close() }
}
