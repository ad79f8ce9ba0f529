package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const isisText = `as: 64500
router_id: 10.255.0.1
loopback: {ipv4: 10.255.0.1}
isis: {net: 49.0001.0102.5500.0001.00, password: secret}
ports:
  - {name: tunnel, ipv4: {address: 10.9.0.1, peer: 10.9.0.2}, isis: {}}
interfaces:
  - {name: core, device: eth1, ipv4: 10.0.0.0/31, isis: {metric: 100}}
  - {name: exchange, device: eth2, ipv4: 192.0.2.10/24, isis: {passive: true}}
peer_groups:
  internal: {as: 64500, update_source: Loopback}
neighbors:
  - {address: 10.255.0.2, peer_group: internal}
  - {address: 192.0.2.20, as: 64501}
`

func TestISISSettingsReachTheirPorts(t *testing.T) {
	router := mustParse(t, isisText)
	var described []string
	for _, port := range router.Ports {
		described = append(described, fmt.Sprint(port.Name, " ", port.Card, port.ISIS))
	}
	expected := []string{
		"tunnel 0 &{10 false}", "core 0 <nil>", "core/10.0.0.1 0 &{100 false}",
		"exchange 0 &{10 true}", "exchange/192.0.2.20 0 <nil>", "loopback 0 <nil>",
	}
	if !slices.Equal(described, expected) || router.ISIS.HelloInterval != 3*time.Second || router.ISIS.HoldTime != 30*time.Second {
		t.Errorf("ports %q with %+v, expected %q with the default timers", described, router.ISIS, expected)
	}
	neighbor := router.Neighbors[0]
	if actual := fmt.Sprint(neighbor.Port, neighbor.Transport); actual != "loopback{10.255.0.1:179 10.255.0.2:179}" {
		t.Errorf("the loopback neighbor has %s", actual)
	}
	text, err := Marshal(router)
	if err != nil {
		t.Fatal(err)
	}
	reparsed := mustParse(t, string(text))
	if err := reparsed.Complete(); err != nil || !hasEqualSettings(reparsed, router) {
		t.Errorf("marshaling, parsing and completing again changes the config (error %v):\n%s", err, text)
	}
}

func TestISISErrorsNameTheirField(t *testing.T) {
	for _, test := range [][3]string{
		{"net: 49.0001.0102.5500.0001.00, ", "", "isis.net: is required"},
		{"0001.00", "0001", "isis.net: NET"},
		{"password: secret", `password: ""`, "isis.password: is empty"},
		{"password: secret", "hold_time: 1500ms", "isis.hold_time"},
		{"password: secret", "hold_time: 5s, hello_interval: 3s", "isis.hello_interval"},
		{"metric: 100", "metric: 16777215", "interfaces[0].isis.metric"},
		{"metric: 100", "metric: 0", "interfaces[0].isis.metric"},
		{"isis: {}", "isis: {passive: true}", "ports[0].isis.passive"},
		{"isis: {}", "isis: {}, host: true", "does not apply to the host port"},
		{"10.0.0.0/31", "10.0.0.1/24", "needs a point-to-point link"},
		{"10.0.0.0/31", `10.0.0.0/31, ipv6: "2001:db8::1/64"`, "give 2001:db8::1/64 a peer"},
		{"device: eth1", "device: eth1, mtu: 1400", "IS-IS needs at least 1495"},
		{"ipv4: 10.255.0.1", "ipv4: 192.0.2.99", "is on a link of this router"},
		{"ipv4: 10.255.0.1", "ipv4: 127.0.0.1", "not a routable address"},
		{"ipv4: 10.255.0.1", `ipv6: "2001:db8::1"`, "neighbors[0].update_source: needs loopback.ipv4"},
		{"loopback: {ipv4: 10.255.0.1}\n", "", "needs loopback.ipv4"},
		{"loopback: {ipv4: 10.255.0.1}\n", "loopback: {ipv4: 10.255.0.1, bgp_bandwidth_mbps: -1}\n", "-1 is negative"},
		{"name: tunnel", "name: loopback", "cannot be combined with a port or interface"},
		{"as: 64501", "as: 64501, transport: {local: '10.255.0.1:179'}", "10.255.0.1:179 is already used for loopback neighbors"},
		{"Loopback", "lo0", `"lo0" is not loopback`},
		{"as: 64500, update", "as: 64501, update", "applies only to iBGP"},
		{"peer_group: internal", "peer_group: internal, ttl_security: true", "neighbors[0].ttl_security"},
		{"peer_group: internal", "peer_group: internal, families: [ipv6]", "has no ipv6 address"},
		{"address: 10.255.0.2", "address: 10.255.0.1", "the router's own loopback address"},
		{"address: 10.255.0.2", "address: 10.0.0.1", "is on a link of this router"},
	} {
		_, err := Parse("router.yaml", []byte(strings.Replace(isisText, test[0], test[1], 1)))
		if err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %q the error is %v, expected %q", test[1], err, test[2])
		}
	}
}

func TestISISChangesAreListedWithoutThePasswordAndResetOnlyTheirSessions(t *testing.T) {
	before := mustParse(t, isisText)
	for _, test := range []struct {
		old, replacement string
		resetCount       int
	}{
		{"password: secret", "password: other", 0},
		{"password: secret", "password: secret, overload: true", 0},
		{"metric: 100", "metric: 5", 0},
		{", isis: {}", "", 0},
		{"ipv4: 10.255.0.1", "ipv4: 10.255.0.9", 1},
	} {
		diff := Compare(before, mustParse(t, strings.Replace(isisText, test.old, test.replacement, 1)))
		if len(diff.Changes) == 0 || len(diff.Resets) != test.resetCount || strings.Contains(fmt.Sprint(diff), "secret") {
			t.Errorf("%q gives %+v, expected a change and %d resets", test.replacement, diff, test.resetCount)
		}
	}
	added := Compare(mustParse(t, "as: 64500\nrouter_id: 10.255.0.1\n"), before)
	redacted, _ := Redact([]byte(isisText))
	restored, err := RestoreSecrets("router.yaml", redacted, before)
	if strings.Contains(fmt.Sprint(added, string(redacted)), "secret") || err != nil || mustParse(t, string(restored)).ISIS != before.ISIS {
		t.Errorf("diff %+v, redacted text %s, restored text %s, error %v", added, redacted, restored, err)
	}
}
