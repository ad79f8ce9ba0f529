package policy

import (
	"fmt"
	"net/netip"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// generateAttributeBlocks returns the blocks of a full feed. They are too many
// and too varied for the branch predictor to learn.
func generateAttributeBlocks(b *testing.B) (blocks [][]byte) {
	const feedCount = 6
	universe, err := workload.NewUniverse(workload.Spec{Seed: 1, IPv4Prefixes: 200_000, FeedCount: feedCount})
	if err != nil {
		b.Fatal(err)
	}
	for id := range feedCount {
		feed := universe.NewFeed(workload.FeedSpec{ID: id, AS: 4200000000 + uint32(id), Style: workload.Packed})
		table := workload.NewTable(feed, [route.FamilyCount]netip.Addr{netip.MustParseAddr("192.0.2.2")})
		for transfer := table.NewTransfer(route.IPv4, 1); !transfer.IsDone(); {
			updates, _ := transfer.Append(nil, 1<<20, 1<<20)
			for ; len(updates) > 0; updates = updates[bgp.GetMessageLength(updates):] {
				_, block, _, err := bgp.SplitUpdate(updates[:bgp.GetMessageLength(updates)])
				if err != nil {
					b.Fatal(err)
				}
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// BenchmarkImport measures validation alone and with a typical transit policy, and the longest filters that a commit admits.
func BenchmarkImport(b *testing.B) {
	policy := mustCompile(b, &config.Router{Policies: map[string]config.Policy{"transit": {
		{Match: config.Match{ASPath: "_(23456|6449[6-9]|65535)_"}, Action: config.Reject},
		{Match: config.Match{Communities: []config.Community{workload.CommunityBackup}}, Set: config.Set{LocalPreference: new(uint32(80))}},
		{Set: config.Set{AddCommunities: []config.Community{customerTag}}, Action: config.Accept},
	}}}, nil).GetPolicy("transit")
	blocks, evaluator, attributes := generateAttributeBlocks(b), new(Evaluator), new(bgp.Attributes)
	runStage := func(name string, applyPolicy func()) {
		b.Run(name, func(b *testing.B) {
			parser := &bgp.Parser{FourByteAS: true, External: true, LocalAS: 64512}
			for index := 0; b.Loop(); index++ {
				if index == len(blocks) {
					index = 0
				}
				if err := parser.ParseAttributes(blocks[index], true, attributes); err != nil {
					b.Fatal(err)
				}
				applyPolicy()
			}
		})
	}
	runStage("parse", func() {})
	runStage("parse+selection", func() { evaluator.ApplyForSelection(policy, attributes, 0, 1) })
	runStage("parse+apply", func() { evaluator.Apply(policy, attributes, 0, 1) })
	for _, filter := range []struct {
		termCount int
		format    string
	}{{3000, "_%d_"}, {1000, "^4200000000(_[0-9]+)*_%d$"}, {config.MaximumPolicyCost - 1, "%d"}, {6, "1.{22}%d$"}} {
		var terms config.Policy
		for index := range filter.termCount {
			match := config.Match{ASPath: fmt.Sprintf(filter.format, 900_001+index)}
			terms = append(terms, config.Term{Match: match, Action: config.Reject})
		}
		long := mustCompile(b, &config.Router{Policies: map[string]config.Policy{"long": terms}}, nil).GetPolicy("long")
		runStage(fmt.Sprintf("%dx%s", filter.termCount, filter.format), func() { evaluator.ApplyForSelection(long, attributes, 0, 1) })
	}
}
