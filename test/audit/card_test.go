//go:build audit

package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"time"
)

const cardPollInterval = 25 * time.Millisecond

type epoch struct{ Counter, Slot int }

func (e epoch) isBefore(other epoch) bool {
	return cmp.Or(cmp.Compare(e.Counter, other.Counter), cmp.Compare(e.Slot, other.Slot)) < 0
}

// cardSample is one answer to GET /v1/card.
type cardSample struct {
	Time        time.Duration
	Ready       bool
	Epoch       epoch
	FIBSequence int `json:"fib_sequence"`
	fibSummary
	Router int
}

// fibSummary changes whenever a card's routes do.
type fibSummary struct {
	FIBEpoch        epoch `json:"fib_epoch"`
	FIBChangeCount  int   `json:"fib_change_count"`
	IPv4PrefixCount int   `json:"ipv4_prefix_count"`
	IPv6PrefixCount int   `json:"ipv6_prefix_count"`
}

func (r *router) pollCard(ctx context.Context, card process) (samples []cardSample) {
	for isLast := false; !isLast; time.Sleep(cardPollInterval) {
		var sample cardSample
		if isLast = ctx.Err() != nil; r.callAPI(queryTimeout, card, "/v1/card", nil, &sample) == http.StatusOK {
			sample.Time, sample.Router = getTime(), r.index
			samples = append(samples, sample)
		}
	}
	return samples
}

// getStringField reads one field of a JSON line. encoding/json would need
// several seconds for the 8 million lines of each comparison.
func getStringField(line []byte, opening string) string {
	_, value, _ := bytes.Cut(line, []byte(opening))
	value, _, _ = bytes.Cut(value, []byte(`"`))
	return string(value)
}

// compareFIB describes the first difference between a FIB dump and best, or returns "".
// ports has the expected port for each family and source.
func compareFIB(lines *bufio.Scanner, best []route, ports [2][]string) string {
	isInstalled := make([]bool, len(best))
	for lines.Scan() {
		prefix, _ := netip.ParsePrefix(getStringField(lines.Bytes(), `"prefix":"`)) // No index has an invalid prefix.
		index, found := findIndex(prefix)
		if !found && *isBackbone && isInfrastructure(prefix) {
			continue
		}
		if !found || best[index].path == 0 {
			return fmt.Sprintf("has %s, expected no route", lines.Text())
		}
		port := ports[getFamily(index)][best[index].source]
		if getStringField(lines.Bytes(), `"port":"`) != port || !bytes.Contains(lines.Bytes(), []byte(`"stale":false`)) {
			return fmt.Sprintf("has %s, expected a fresh route to %s", lines.Text(), port)
		}
		isInstalled[index] = true
	}
	for index, expected := range best {
		if expected.path != 0 && !isInstalled[index] {
			return fmt.Sprintf("lacks %s, expected port-%d", getPrefix(index), expected.source)
		}
	}
	return ""
}

// listPorts returns the names of the ports that lead to each neighbor, for each family.
func (r *router) listPorts() (ports [2][]string) {
	for _, f := range families {
		for neighbor := range *neighborCount {
			port := "port-" + strconv.Itoa(neighbor)
			if exit := getRouterIndex(neighbor); exit != r.index {
				port = "isis:" + getLoopback(f, exit).String()
			} else if *isBackbone {
				port += "/" + getLinkAddress(ipv4, neighbor, 2).String()
			}
			ports[f] = append(ports[f], port)
		}
	}
	return ports
}

func (r *router) compareCard(ctx context.Context, card process, best []route) string {
	response, err := r.sendRequest(ctx, card, "/v1/fib", nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(bufio.NewReaderSize(response.Body, chunkSize))
	difference := compareFIB(lines, best, r.listPorts())
	if difference != "" || lines.Err() != nil || response.StatusCode != http.StatusOK {
		return fmt.Sprintf("%s of %s %s (status %d, read error %v)",
			card, getRouterName(r.index), difference, response.StatusCode, lines.Err())
	}
	return ""
}
