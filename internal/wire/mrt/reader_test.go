package mrt

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func ignoreEntry(*Entry) error { return nil }

// listRoutes returns "peer|AS|prefix|AS path|next hop" for each announced route, sorted.
func listRoutes(t *testing.T, path string) (lines []string) {
	t.Helper()
	_, err := ReadFile(path, func(entry *Entry) error {
		if entry.Attributes != nil {
			lines = append(lines, fmt.Sprintf("%s|%d|%s|%s|%s",
				entry.Peer.Address, entry.Peer.AS, entry.Prefix, bgp.AppendASPathText(nil, entry.Attributes.ASPath), entry.NextHop))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(lines)
	return lines
}

func runTool(t *testing.T, name string, arguments ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not installed", name)
	}
	output, err := exec.Command(name, arguments...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return output
}

func compareWithBgpdump(t *testing.T, path string) {
	t.Helper()
	var expected []string
	prefixes := map[string]bool{}
	for line := range strings.Lines(string(runTool(t, "bgpdump", "-m", path))) {
		fields := strings.Split(strings.TrimSpace(line), "|")
		if fields[2] != "STATE" {
			prefixes[fields[5]] = true
		}
		if fields[2] == "A" || fields[2] == "B" {
			expected = append(expected, fmt.Sprintf("%s|%s|%s|%s|%s",
				netip.MustParseAddr(fields[3]), fields[4], netip.MustParsePrefix(fields[5]), fields[6], netip.MustParseAddr(fields[8])))
		}
	}
	summary, err := ReadFile(path, ignoreEntry)
	if prefixCount := summary.IPv4PrefixCount + summary.IPv6PrefixCount; err != nil || prefixCount != len(prefixes) {
		t.Errorf("counted %d prefixes (error %v), but bgpdump lists %d", prefixCount, err, len(prefixes))
	}
	slices.Sort(expected)
	actual := listRoutes(t, path)
	if len(actual) != len(expected) {
		t.Fatalf("read %d routes, but bgpdump reads %d", len(actual), len(expected))
	}
	for index := range actual {
		if actual[index] != expected[index] {
			t.Fatalf("read %s, but bgpdump reads %s", actual[index], expected[index])
		}
	}
}

func TestPublicDumps(t *testing.T) {
	if _, err := os.Stat(testutil.GetDatasetDirectory()); err != nil {
		t.Skipf("%s is absent", testutil.GetDatasetDirectory())
	}
	for _, test := range []struct {
		file string
		// counts holds records, RIB routes, announcements and withdrawals.
		counts     [4]int
		note       string
		isCompared bool
	}{
		{"rib/routeviews-20261014-slice.mrt.gz", [4]int{400, 17331, 0, 0}, "", true},
		{"rib/rrc06-20150401.mrt.gz", [4]int{558630, 558680, 0, 0}, "", false},
		{"rib/rrc07-20100101.mrt.gz", [4]int{309528, 1562876, 0, 0}, "", false},
		{"updates/dual-stack-20160811.mrt.gz", [4]int{17406, 0, 39256, 1956}, "", true},
		{"updates/mixed-as-size-20100722.mrt.gz", [4]int{2193, 0, 5067, 547}, "", true},
		{"updates/rrc06-20150401.mrt.gz", [4]int{795, 0, 1435, 122}, "", true},
		{"updates/rrc15-20100227.mrt.gz", [4]int{6615, 0, 52468, 1318}, "", true},
		{"updates/table-transfer-20151023.mrt.gz", [4]int{89686, 0, 577737, 3}, "AS_PATH", false},
		{"updates/two-byte-as-20071015.mrt.gz", [4]int{4297, 0, 10111, 385}, "", true},
		{"daemons/bird-mrtdump_bgp.mrt", [4]int{27, 0, 12, 0}, "", false},
		{"daemons/bird-mrtdump_rib.mrt", [4]int{14, 18, 0, 0}, "", false},
		{"daemons/bird6-mrtdump_rib.mrt", [4]int{9, 10, 0, 0}, "", false},
		{"daemons/bird_bgp.mrt", [4]int{29, 0, 14, 0}, "ADD-PATH", false},
		{"daemons/bird6_bgp.mrt", [4]int{29, 0, 14, 0}, "ADD-PATH", false},
		{"daemons/bird_rib_add_path.mrt.gz", [4]int{32, 62, 0, 0}, "", false},
		{"daemons/openbgpd_bgp.mrt", [4]int{87, 0, 93, 0}, "SAFI 128", true},
		{"daemons/openbgpd_rib_table.mrt", [4]int{31, 31, 0, 0}, "", true},
		{"daemons/openbgpd_rib_table-v2.mrt", [4]int{24, 31, 0, 0}, "RIB_GENERIC", true},
		{"daemons/quagga_bgp.mrt", [4]int{67, 0, 18, 0}, "SAFI 128", true},
		{"daemons/quagga_rib.mrt", [4]int{7, 9, 0, 0}, "", true},
	} {
		t.Run(test.file, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(testutil.GetDatasetDirectory(), test.file)
			summary, err := ReadFile(path, ignoreEntry)
			if counts := [4]int{summary.RecordCount, summary.RouteCount, summary.AnnouncementCount, summary.WithdrawalCount}; err != nil || counts != test.counts {
				t.Errorf("counts = %v, %v, expected %v", counts, err, test.counts)
			}
			if (test.note == "") != (len(summary.Notes) == 0) || !strings.Contains(fmt.Sprint(summary.Notes), test.note) {
				t.Errorf("notes = %v, expected %q", summary.Notes, test.note)
			}
			if test.isCompared {
				compareWithBgpdump(t, path)
			}
		})
	}
}

var sampleRoutes = []string{
	"0.0.0.0|64500|198.51.100.0/24||0.0.0.0",
	"192.0.2.2|4200000000|198.51.100.0/24|4200000000 64496|192.0.2.2",
	"2001:db8::2|64502|2001:db8:1::/48|64502|2001:db8::2",
}

func buildSampleDump(t testing.TB) []byte {
	t.Helper()
	first, second := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8::2")
	newPath := func(peer netip.Addr, numbers ...uint32) Path {
		attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, numbers...)}
		return Path{Peer: peer, NextHop: peer, Attributes: attributes.Append(nil, true)}
	}
	var dump bytes.Buffer
	writer, err := NewWriter(&dump, time.Unix(1_700_000_000, 0), first, []Peer{{AS: 64500}, {Address: first, AS: 4200000000}, {Address: second, AS: 64502}})
	if err == nil {
		err = writer.WriteRoutes(route.MustParsePrefix("198.51.100.0/24"), []Path{newPath(netip.Addr{}), newPath(first, 4200000000, 64496)})
	}
	if err == nil {
		err = writer.WriteRoutes(route.MustParsePrefix("2001:db8:1::/48"), []Path{newPath(second, 64502)})
	}
	if err != nil {
		t.Fatal(err)
	}
	return dump.Bytes()
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "dump")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestWrittenDumpReadsBack(t *testing.T) {
	path := writeTemporaryFile(t, buildSampleDump(t))
	for _, command := range [][]string{{"cat", path}, {"gzip", "-c", path}, {"bzip2", "-c", path}} {
		t.Run(command[0], func(t *testing.T) {
			content := runTool(t, command[0], command[1:]...)
			if routes := listRoutes(t, writeTemporaryFile(t, content)); !slices.Equal(routes, sampleRoutes) {
				t.Errorf("routes = %q, expected %q", routes, sampleRoutes)
			}
			if _, err := Read(bytes.NewReader(content[:len(content)-5]), ignoreEntry); err == nil || !strings.Contains(err.Error(), "truncated") {
				t.Errorf("error without the last 5 bytes = %v, expected a truncation", err)
			}
		})
	}
	t.Run("bgpdump", func(t *testing.T) { compareWithBgpdump(t, path) })
}

func TestUnreadableDumpsNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                              "empty",
		"192.0.2.0/24\n198.51.100.0/24": "not an MRT record",
		"\x00\x00\x00\x00\x00\x10\x00\x02\x00\x00\x00\x00":     "BGP4MP_ENTRY",
		"\x00\x00\x00\x00\x00\x0d\x00\x01\x00\x00\x00\x01\x00": "do not fit",
	} {
		if _, err := Read(strings.NewReader(content), ignoreEntry); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected %q", content, err, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(buildSampleDump(f))
	open := bgp.Open{AS: 64501, RouterID: netip.MustParseAddr("192.0.2.2"), FourByteAS: true}
	for _, message := range [][]byte{open.Append(nil), bgp.AppendWithdrawal(nil, route.IPv6, []byte{16, 0x20, 1})} {
		header := []byte{0, 0, 0, 0, 0, typeBGP4MP, 0, subtypeMessage, 0, 0, 0, byte(16 + len(message))}
		f.Add(slices.Concat(header, []byte{0, 1, 0, 2, 0, 0, 0, 1, 192, 0, 2, 2, 192, 0, 2, 1}, message))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		visitCount := 0
		summary, _ := Read(bytes.NewReader(content), func(*Entry) error { visitCount++; return nil })
		if counted := summary.RouteCount + summary.AnnouncementCount + summary.WithdrawalCount + summary.StateChangeCount; counted != visitCount {
			t.Errorf("counted %d entries, but visited %d", counted, visitCount)
		}
	})
}
