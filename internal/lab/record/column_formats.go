package record

import (
	"encoding/binary"
	"net/netip"
	"path"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// ColumnResolution is the precision of the times of saved changes and route
// events. They are rounded down.
const ColumnResolution = time.Millisecond

var changeColumns = columnFormat[Change]{
	columnCount: 4, differenceCount: 1, resolution: ColumnResolution,
	appendRow: func(rows []int64, c Change, _ *topology.Topology) []int64 {
		return append(rows, int64(c.Time), int64(c.Neighbor), int64(c.PrefixIndex), int64(c.Variant))
	},
	decodeRow: func(row []int64, _ *topology.Topology) Change {
		return Change{Time: Time(row[0]), Neighbor: uint16(row[1]), PrefixIndex: uint32(row[2]), Variant: workload.Variant(row[3])}
	},
}

var routeEventColumns = columnFormat[RouteEvent]{
	columnCount: 4, differenceCount: 1, resolution: ColumnResolution,
	appendRow: func(rows []int64, e RouteEvent, _ *topology.Topology) []int64 {
		return append(rows, int64(e.Time), int64(e.Neighbor), int64(e.PrefixIndex), int64(e.Action))
	},
	decodeRow: func(row []int64, _ *topology.Topology) RouteEvent {
		return RouteEvent{Time: Time(row[0]), Neighbor: uint16(row[1]), PrefixIndex: uint32(row[2]), Action: emulator.RouteAction(row[3])}
	},
}

var flowColumns = columnFormat[Flow]{
	columnCount: 10, differenceCount: 2, resolution: time.Microsecond,
	appendRow: func(rows []int64, f Flow, _ *topology.Topology) []int64 {
		var single int64
		if f.Single {
			single = 1
		}
		rows = append(rows, int64(f.Start), int64(f.ID), int64(f.End-f.Start), int64(f.Ingress), int64(f.Interval), int64(f.SentCount), single)
		return appendAddress(rows, f.Destination)
	},
	decodeRow: func(row []int64, _ *topology.Topology) Flow {
		return Flow{
			Start: Time(row[0]), ID: FlowID(row[1]), End: Time(row[0] + row[2]), Ingress: int(row[3]),
			Interval: time.Duration(row[4]), SentCount: uint32(row[5]), Single: row[6] != 0, Destination: decodeAddress(row[7:]),
		}
	},
}

var arrivalColumns = columnFormat[Arrival]{
	columnCount: 9, differenceCount: 1, resolution: time.Microsecond,
	appendRow: func(rows []int64, a Arrival, network *topology.Topology) []int64 {
		return append(rows, int64(a.Start), int64(a.Flow), int64(a.End-a.Start), encodeEgress(a.Egress, network), int64(a.TTL),
			int64(a.FirstSequence), int64(a.Count), a.MaxDelayIncrease.Microseconds(), a.InitialDelayIncrease.Microseconds())
	},
	decodeRow: func(row []int64, network *topology.Topology) Arrival {
		return Arrival{
			Start: Time(row[0]), Flow: FlowID(row[1]), End: Time(row[0] + row[2]), Egress: decodeEgress(row[3], network), TTL: uint8(row[4]),
			FirstSequence: uint32(row[5]), Count: uint32(row[6]),
			MaxDelayIncrease: time.Duration(row[7]) * time.Microsecond, InitialDelayIncrease: time.Duration(row[8]) * time.Microsecond,
		}
	},
}

// appendAddress appends three columns: the length in bits, and both halves of the IPv6 form.
func appendAddress(rows []int64, address netip.Addr) []int64 {
	bytes := address.As16()
	return append(rows, int64(address.BitLen()), int64(binary.BigEndian.Uint64(bytes[:])), int64(binary.BigEndian.Uint64(bytes[8:])))
}

func decodeAddress(columns []int64) netip.Addr {
	var bytes [16]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(columns[1]))
	binary.BigEndian.PutUint64(bytes[8:], uint64(columns[2]))
	address, _ := netip.AddrFromSlice(bytes[16-min(uint64(columns[0])/8, 16):]) // Another length gives the invalid address.
	return address
}

// encodeEgress numbers the emulated neighbors from 1 upward, and the host ports from -1 downward.
func encodeEgress(name string, network *topology.Topology) int64 {
	if neighbor := network.GetNeighbor(name); neighbor != nil {
		return int64(neighbor.Index) + 1
	}
	if router := network.GetRouter(path.Dir(name)); router != nil {
		return -int64(router.Index) - 1
	}
	return 0
}

func decodeEgress(number int64, network *topology.Topology) string {
	switch {
	case number > 0 && number <= int64(len(network.Neighbors)):
		return network.Neighbors[number-1].Name
	case number < 0 && number >= -int64(len(network.Routers)):
		return path.Join(network.Routers[-number-1].Name, topology.HostPortName)
	}
	return ""
}
