package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

const baseText = `as: 64500
router_id: 192.0.2.1
ports:
  - name: a
    card: 0
    ipv4: {address: 192.0.2.1, peer: 192.0.2.2}
  - name: b
    card: 1
    ipv4: {address: 192.0.2.5, peer: 192.0.2.6}
peer_groups:
  transit: {import: in, export: accept, hold_time: 30s, password: group-secret}
neighbors:
  - {address: 192.0.2.2, as: 64501, peer_group: transit}
  - {address: 192.0.2.6, as: 64500, peer_group: transit, hold_time: 0s, password: own-secret}
routes:
  - {prefix: 198.51.100.0/24, discard: true}
prefix_lists:
  private: [10.0.0.0/8 le 32, 192.168.0.0/16] # RFC 1918
policies:
  in:
    - {match: {prefix_list: private}, action: reject}
    - {set: {local_preference: 80, add_communities: [no-export]}, action: accept}
`

// editBase returns baseText with the first old replaced.
func editBase(t testing.TB, old, replacement string) string {
	t.Helper()
	if !strings.Contains(baseText, old) {
		t.Fatalf("baseText does not contain %q", old)
	}
	return strings.Replace(baseText, old, replacement, 1)
}

func mustParse(t testing.TB, text string) *Router {
	t.Helper()
	router, err := Parse("router.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return router
}

func TestParseFillsDefaultsAndMergesPeerGroups(t *testing.T) {
	router := mustParse(t, baseText)
	first, second, port := router.Neighbors[0], router.Neighbors[1], router.Ports[0]
	for name, values := range map[string][2]any{
		"card_count":           {router.Chassis.CardCount, 8},
		"loopback":             {router.Chassis.API.Addr().IsLoopback() && router.Chassis.Fabric.Addr().IsLoopback(), true},
		"grace_period":         {router.BGP.GracePeriod, 2 * time.Minute},
		"packet transport":     {port.Transport.Remote.String(), "192.0.2.2:4754"},
		"BFD transport":        {port.BFD.Transport.Local.String(), "192.0.2.1:3784"},
		"BGP transport":        {second.Transport.Remote.String(), "192.0.2.6:179"},
		"port":                 {second.Port, "b"},
		"families":             {first.Families, []route.Family{route.IPv4}},
		"inherited hold_time":  {*first.HoldTime, 30 * time.Second},
		"overridden hold_time": {*second.HoldTime, time.Duration(0)},
		"inherited password":   {first.Password, "group-secret"},
	} {
		if !reflect.DeepEqual(values[0], values[1]) {
			t.Errorf("%s = %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestInheritCoversEveryField(t *testing.T) {
	var parent, child Peering
	for _, field := range reflect.ValueOf(&parent).Elem().Fields() {
		switch field.Kind() {
		case reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		case reflect.Struct:
			field.Set(reflect.ValueOf(PrefixLimits{1, 2, 3}))
		default:
			field.Set(reflect.ValueOf('x').Convert(field.Type()))
		}
	}
	if child.inherit(parent); !reflect.DeepEqual(child, parent) {
		t.Errorf("child = %+v, expected %+v", child, parent)
	}
}

func TestParseErrorsNameLineAndCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"as: 64500", "as: 1.10", `router.yaml:1: as: "1.10" is not a decimal integer`},
		{"own-secret", `""`, "router.yaml:14: neighbors[1].password: is empty"},
		{"as: 64500", "as: 23456", "router.yaml:1: as: AS 23456 is reserved"},
		{"router_id: 192.0.2.1", "name: x", "router.yaml:1: router_id: is required"},
		{"card: 1", "card: 8", "router.yaml:8: ports[1].card: 8 is not from 0 to 7"},
		{"name: b", "name: a", `router.yaml:7: ports[1].name: "a" is already`},
		{"peer: 192.0.2.6", "peer: 192.0.2.2", "router.yaml:9: ports[1].ipv4.peer: 192.0.2.2 is already the peer"},
		{"address: 192.0.2.5", "address: 192.0.2.1", "router.yaml:7: ports[1].transport.local: 192.0.2.1:4754 is already used for packets on card 0"},
		{"import: in", "import: out", `router.yaml:11: peer_groups.transit.import: policy "out" is not defined`},
		{"hold_time: 30s", "hold_time: 30", `router.yaml:11: peer_groups.transit.hold_time: "30" is not a duration with a unit`},
		{"hold_time: 30s", "hold_time: 2s", "router.yaml:11: peer_groups.transit.hold_time: 2s is not"},
		{"{address: 192.0.2.2", "{address: 192.0.2.9", "router.yaml:13: neighbors[0].address: 192.0.2.9 is not the peer"},
		{"as: 64501", "as: 64501, families: ipv6", `router.yaml:13: neighbors[0].families: port "a" has no ipv6 address`},
		{"as: 64501", "as: 64501, route_reflector_client: yes", "router.yaml:13: neighbors[0].route_reflector_client: applies only to iBGP"},
		{"100.0/24", "100.1/24", "router.yaml:16: routes[0].prefix: 198.51.100.1/24 has host bits"},
		{", discard: true", "", "router.yaml:16: routes[0]: 198.51.100.0/24 needs next_hop or discard"},
		{"le 32", "le 33", "router.yaml:18: prefix_lists.private[0]:"},
		{"prefix_list: private", "as_path: '(1'", "router.yaml:21: policies.in[0].match.as_path: error parsing regexp"},
		{"prefix_list: private", "as_path: '^[0-9_]+$'", "router.yaml:21: policies.in[0].match.as_path: \"_\" cannot be escaped or inside brackets"},
		{"no-export", "'65536:1'", "router.yaml:22: policies.in[1].set.add_communities[0]:"},
		{"ports:", "chassis: {api: '127.0.0.1:17905'}\nports:", "router.yaml:3: chassis.api: the 10 ports"},
	} {
		_, err := Parse("router.yaml", []byte(editBase(t, test.old, test.replacement)))
		if err == nil || !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("with %q: error = %v, expected %s", test.replacement, err, test.expected)
		}
	}
}

func TestExamplesAreValid(t *testing.T) {
	for _, name := range []string{"router.yaml", "neighbor.yaml"} {
		if _, _, err := Load(filepath.Join("../../examples", name)); err != nil {
			t.Error(err)
		}
	}
}

func TestChassisFileIsVersioned(t *testing.T) {
	directory, chassis := t.TempDir(), mustParse(t, baseText).Chassis
	if err := chassis.Save(directory); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadChassis(directory); err != nil || !reflect.DeepEqual(loaded, chassis) {
		t.Errorf("LoadChassis = %+v, %v", loaded, err)
	}
	if err := os.WriteFile(filepath.Join(directory, ChassisFileName), []byte("version: 2\nnew_field: 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadChassis(directory); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error = %v, expected a version mismatch", err)
	}
}

func FuzzMarshalRoundTrips(f *testing.F) {
	f.Add(baseText)
	f.Fuzz(func(t *testing.T, text string) {
		router, err := Parse("router.yaml", []byte(text))
		if err != nil {
			return
		}
		marshaled, err := Marshal(router)
		if err != nil {
			t.Fatal(err)
		}
		if changes := new(differ).listChanges(router, mustParse(t, string(marshaled))); len(changes) > 0 {
			t.Errorf("changes after a round trip: %v", changes)
		}
	})
}

func BenchmarkParseLargePrefixList(b *testing.B) {
	var list strings.Builder
	for index := range 500_000 {
		fmt.Fprintf(&list, "    - %d.%d.%d.0/24 le 28\n", 1+index>>16, byte(index>>8), byte(index))
	}
	text := editBase(b, "prefix_lists:\n", "prefix_lists:\n  large:\n"+list.String())
	for b.Loop() {
		mustParse(b, text)
	}
}
