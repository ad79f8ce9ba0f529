package processor

import (
	"fmt"
	"net/netip"
	"testing"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/nexthop"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// BenchmarkIGPTakeover measures each step that IS-IS adds to a takeover, with 1,000 LSPs and 6,000 prefixes.
func BenchmarkIGPTakeover(b *testing.B) {
	var records []fib.Record
	var ports []rib.Port
	for index := range route.PortID(6000) {
		hop := fib.NextHop{
			ID: route.FirstRecursiveNextHop + index, Paths: []route.Path{{Port: 2, Backup: 3}},
			Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 32),
		}
		records, ports = append(records, hop.Encode()), append(ports, rib.Port{ID: hop.ID, Prefix: hop.Prefix, Up: true})
		if index%6 == 0 {
			records = append(records, fib.Record{Key: fmt.Sprint("isis/lsp/", index), Value: make([]byte, 300)})
		}
	}
	card, table := fib.NewReplica(), rib.New(rib.Options{Standby: true})
	defer table.Close()
	if err := card.Apply(fib.Position{Sequence: 1}, fib.Batch{Records: fib.EncodeRecords(records)}); err != nil {
		b.Fatal(err)
	}
	var tail fib.Snapshot
	card.AddRecords(&tail, 0)
	table.SetPorts(ports)
	for name, step := range map[string]func(){
		"encode": func() { card.AddRecords(&fib.Snapshot{}, 0) },
		"adopt":  func() { _ = fib.NewReplica().AdoptRecords(tail) },
		"list":   func() { card.ListNextHops() },
		"index":  func() { nexthop.NewTable(card.ListNextHops()) },
		"ports":  func() { table.SetPorts(ports) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
