package testbed

import (
	"fmt"
	"strings"
)

// CaptureISIS records the PDUs on device. check requires that tshark decodes all types
// of them from the system with that number, and every other PDU, without errors.
func (n *Namespace) CaptureISIS(device string, system int) (check func()) {
	path, id := n.GetPath(device+".pcap"), fmt.Sprintf("0000.0000.%04d", system)
	n.Start(device+".log", "dumpcap", "-q", "-i", device, "-f", "not ip and not ip6", "-w", path)
	WaitUntil(n.T, "the capture starts", func() bool { return strings.Contains(n.Run("cat", n.GetPath(device+".log")), "File: ") })
	return func() {
		decode := func(filter string) string {
			output, _ := n.TryRun("tshark", "-r", path, "-Y", filter) // The last frame can be incomplete.
			return output
		}
		for _, filter := range []string{
			"isis.hello.source_id == " + id, "isis.csnp.source_id == " + id, "isis.psnp.source_id == " + id,
			"isis.lsp.lsp_id == " + id + ".00-00 && isis.lsp.checksum.status == 1 && isis.lsp.hostname",
		} {
			WaitUntil(n.T, "tshark finds "+filter, func() bool { return decode(filter) != "" })
		}
		if output := decode("isis && (_ws.malformed || _ws.expert.severity >= warning)"); output != "" {
			n.T.Errorf("tshark reports errors:\n%s", output)
		}
	}
}
