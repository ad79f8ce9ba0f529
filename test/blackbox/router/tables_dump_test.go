//go:build blackbox

package router

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"testing"
	"time"
)

type dumpedRoute struct {
	Prefix string
	Paths  []struct {
		Neighbor string
		NextHop  string `json:"next_hop"`
		Port     string
	}
}

// TestDumpAcrossCommits removes one neighbor and adds two while a client reads /v1/routes.
func TestDumpAcrossCommits(t *testing.T) { runDumpWithCommits(t, true) }

// TestDumpAcrossCommitsControl starts the dump after the commits.
func TestDumpAcrossCommitsControl(t *testing.T) { runDumpWithCommits(t, false) }

func runDumpWithCommits(t *testing.T, startsBeforeCommits bool) {
	const prefixCount = 200_000
	r := newSerialRouter(t)
	stable, removed := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	added := []*speaker{r.addSpeaker(64503, speakerOptions{isOffline: true}), r.addSpeaker(64504, speakerOptions{isOffline: true})}
	entries := map[*speaker]fields{}
	for _, s := range r.speakers {
		s.neighbor["export"] = "reject"
	}
	for _, s := range added {
		entries[s], s.neighbor = maps.Clone(s.neighbor), nil
	}
	r.startRouter()
	prefixes := generatePrefixes(0, prefixCount)
	stable.announcePrefixes(prefixes...)
	r.waitForPathCount(time.Minute, prefixCount)
	startDump := func() io.ReadCloser {
		response, err := r.sendAPIRequest(r.commandContext, r.getRedundancy().Slot, "/v1/routes", nil)
		if err != nil || response.StatusCode != 200 {
			t.Fatalf("GET /v1/routes: %v, %v", response, err)
		}
		return response.Body
	}
	var body io.ReadCloser
	if startsBeforeCommits {
		body = startDump()
	}
	removed.neighbor = nil
	r.commitConfig()
	for _, s := range added {
		s.neighbor = entries[s]
		s.announcePrefixes(prefixes...)
		s.setOffline(false)
	}
	r.commitConfig()
	r.waitForPathCount(30*time.Second, 3*prefixCount)
	if !startsBeforeCommits {
		body = startDump()
	}
	defer body.Close()
	// Each speaker sends its own address as the next hop.
	mismatchCounts := map[[2]string]int{}
	for decoder := json.NewDecoder(body); ; {
		var route dumpedRoute
		if err := decoder.Decode(&route); err == io.EOF {
			break
		} else if err != nil {
			t.Logf("the dump reported its failure: %v", err)
			return
		}
		for _, path := range route.Paths {
			if path.Neighbor != path.NextHop {
				mismatchCounts[[2]string{path.Neighbor, path.NextHop}]++
			}
		}
	}
	for addresses, count := range mismatchCounts {
		t.Errorf("the dump ended without an error, and %d paths have the neighbor %q, expected %q", count, addresses[0], addresses[1])
	}
}

// TestBestDumpOmitsPrefixes dumps the best paths while the preferred one of two full tables is flushed.
func TestBestDumpOmitsPrefixes(t *testing.T) { runDumpDuringFlush(t, "/v1/routes?best=true") }

// TestBestDumpOmitsPrefixesControl dumps all paths, and counts the prefixes that have a best one.
func TestBestDumpOmitsPrefixesControl(t *testing.T) { runDumpDuringFlush(t, "/v1/routes") }

func runDumpDuringFlush(t *testing.T, path string) {
	const prefixCount = 1_000_000
	r := newSerialRouter(t)
	preferred, other := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{})
	preferred.neighbor["export"], other.neighbor["export"] = "reject", "reject"
	r.startRouter()
	for _, s := range r.speakers {
		s.sendFullTable(generatePrefixes(0, prefixCount))
	}
	r.waitForPathCount(time.Minute, 2*prefixCount)
	r.waitUntilIdle()
	response, err := r.sendAPIRequest(r.commandContext, r.getRedundancy().Slot, path, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	time.AfterFunc(500*time.Millisecond, preferred.disconnectSession)
	lines, bestCount := bufio.NewScanner(response.Body), 0
	for lines.Scan() {
		bestCount += bytes.Count(lines.Bytes(), []byte(`"best":true`))
	}
	if lines.Err() == nil {
		assertEqual(t, "the number of best paths in a dump that ended without an error", bestCount, prefixCount)
	}
}
