package config

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"
)

const drainedConfig = `as: 64500
router_id: 192.0.2.1 # It stays.
interfaces:
  - {name: exchange, card: 1, device: eth0, ipv4: 192.0.2.1/24}
  - {name: customer, card: 2, device: eth1, ipv4: 198.51.100.0/31}
neighbors:
  - {address: 192.0.2.2, as: 64501}
  - {address: 198.51.100.1, as: 64502}
`

func parseDrainedConfig(t *testing.T, text string) *Router {
	t.Helper()
	router, err := Parse("config", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return router
}

func TestDrainCoversTheSessionsOfItsTargets(t *testing.T) {
	for drain, expected := range map[string][]bool{
		"{}": {false, false}, "{cards: [2]}": {false, true}, "{cards: [0]}": {false, false},
		"{ports: [exchange]}": {true, false}, "{ports: [customer/198.51.100.1]}": {false, true}, "{neighbors: [192.0.2.2]}": {true, false},
	} {
		router := parseDrainedConfig(t, drainedConfig+"drain: "+drain)
		for index, neighbor := range router.Neighbors {
			if isCovered := router.Drain.CoversSession(&neighbor, router.FindPort(neighbor.Port)); isCovered != expected[index] {
				t.Errorf("drain %s covers %s: %t, expected %t", drain, neighbor.Address, isCovered, expected[index])
			}
		}
	}
}

func TestMaintenanceSettingsAreValidated(t *testing.T) {
	for text, expected := range map[string]string{
		"drain: {cards: [8]}":             "card 8 is not from 0 to 7",
		"drain: {ports: [core]}":          `"core" is not a port`,
		"drain: {neighbors: [192.0.2.9]}": "192.0.2.9 is not a neighbor",
		"bgp: {maximum_paths: 17}":        "17 is not from 1 to 16",
		"  - {address: 192.0.2.3, as: 1, shutdown_message: " + strings.Repeat("é", 128) + "}": "at most 255 bytes",
	} {
		if _, err := Parse("config", []byte(drainedConfig+text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives %v, expected %q", text, err, expected)
		}
	}
}

func TestFileWithoutDrainKeepsTheDrainsOfItsTargets(t *testing.T) {
	drain := Drain{Cards: []int{0}, Neighbors: []netip.Addr{netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("192.0.2.2")}}
	text, err := ReplaceDrain([]byte(drainedConfig+"Drain: {router: true}\n"), drain)
	committed := parseDrainedConfig(t, string(text))
	if err != nil || !reflect.DeepEqual(committed.Drain, drain) || !strings.Contains(string(text), "# It stays.") {
		t.Fatalf("ReplaceDrain gives %v and\n%s", err, text)
	}
	candidate := strings.Replace(drainedConfig, "  - {address: 192.0.2.2, as: 64501}\n", "", 1)
	kept, err := KeepDrain([]byte(candidate), parseDrainedConfig(t, candidate), committed)
	drain.Neighbors = drain.Neighbors[:1]
	if err != nil || !reflect.DeepEqual(parseDrainedConfig(t, string(kept)).Drain, drain) {
		t.Errorf("KeepDrain gives %v and\n%s", err, kept)
	}
	candidate += "drain: {}\n"
	if kept, err := KeepDrain([]byte(candidate), parseDrainedConfig(t, candidate), committed); kept != nil || err != nil {
		t.Errorf("KeepDrain replaces the file's own key: %v and\n%s", err, kept)
	}
	if text, err := ReplaceDrain(text, Drain{}); err != nil || strings.Contains(string(text), drainKey) {
		t.Errorf("the end of all drains gives %v and\n%s", err, text)
	}
}

func TestDrainFollowsARename(t *testing.T) {
	for _, test := range []struct{ drained, old, replacement, expected string }{
		{"exchange", "name: exchange", "name: ix", "ix"},
		{"exchange/192.0.2.2", "name: exchange", "name: ix", "ix/192.0.2.2"},
		{"exchange", "name: exchange, card: 1, device: eth0", "name: ix, card: 1, device: eth2", ""},
	} {
		committed := parseDrainedConfig(t, drainedConfig+"drain: {ports: ["+test.drained+"]}")
		candidate := strings.Replace(drainedConfig, test.old, test.replacement, 1)
		kept, err := KeepDrain([]byte(candidate), parseDrainedConfig(t, candidate), committed)
		var actual string
		if kept != nil {
			actual = strings.Join(parseDrainedConfig(t, string(kept)).Drain.Ports, " ")
		}
		if err != nil || actual != test.expected {
			t.Errorf("%v: the drained ports are %q with error %v", test, actual, err)
		}
	}
}
