package packet

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"nsfr/internal/wire/route"
)

var flowEndpoints = []string{"198.51.100.7:9", "[2001:db8::7]:9"}

func TestOuterECNFollowsTheTableOfRFC6040(t *testing.T) {
	const drop, dscp = 4, 46 << 2
	// Figure 4, indexed by the inner and the outer field.
	expectedFields := [4][4]uint8{
		notECT:                {notECT, notECT, notECT, drop},
		ect1:                  {ect1, ect1, ect1, congestionExperienced},
		ect0:                  {ect0, ect1, ect0, congestionExperienced},
		congestionExperienced: {congestionExperienced, congestionExperienced, congestionExperienced, congestionExperienced},
	}
	for _, text := range flowEndpoints {
		endpoint := netip.MustParseAddrPort(text)
		for inner, row := range expectedFields {
			for outer, expected := range row {
				encoded := Packet(UDP{Source: endpoint, Destination: endpoint}.Append(nil))
				if class := uint16(dscp | inner); encoded.Family() == route.IPv4 {
					encoded.setIPv4Word(0, 0x4500|class)
				} else {
					binary.BigEndian.PutUint16(encoded, 0x6000|class<<4)
				}
				isKept := encoded.ApplyOuterECN(NetworkControl | uint8(outer))
				if _, err := Parse(encoded); err != nil || isKept != (expected != drop) || isKept && encoded.TrafficClass() != dscp|expected {
					t.Errorf("%s, inner %d, outer %d: kept %t with class %#x and error %v", text, inner, outer, isKept, encoded.TrafficClass(), err)
				}
			}
		}
	}
}

func TestFlowHashSpreadsPortsAndIgnoresThePayload(t *testing.T) {
	const bucketCount, flowCount = 16, 1600
	for _, text := range flowEndpoints {
		var counts [bucketCount]int
		for port := range uint16(flowCount) {
			endpoint := netip.MustParseAddrPort(text)
			flow := UDP{Source: netip.AddrPortFrom(endpoint.Addr(), port), Destination: endpoint}
			hash := Packet(flow.Append(nil)).HashFlow()
			if flow.TTL, flow.Payload = 9, []byte{1}; Packet(flow.Append(nil)).HashFlow() != hash {
				t.Fatalf("two packets of the flow %+v have different hashes", flow)
			}
			counts[hash%bucketCount]++
		}
		for bucket, count := range counts {
			if count < flowCount/bucketCount/2 {
				t.Errorf("%s: bucket %d has %d of %d flows", text, bucket, count, flowCount)
			}
		}
	}
}
