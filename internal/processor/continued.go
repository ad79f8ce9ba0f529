package processor

import (
	"net/netip"
	"sync"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/replication"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// checkContinued does to each continued connection what a commit of current does. The
// previous processor may have ended at any step of that commit, or before it.
func (a *active) checkContinued(current *layout, inherited *inheritance) {
	var resets sync.WaitGroup
	defer resets.Wait() // The first Retain would reset the connections without a Cease.
	inherited.failures = map[netip.Addr]error{}
	for address, continued := range inherited.continued {
		configured := current.config.FindNeighbor(address)
		reset := func(code bgp.ErrorCode) {
			resets.Go(func() { a.resetContinued(continued, code) })
			delete(inherited.continued, address)
			if configured != nil {
				inherited.snapshot.Directory.Neighbors[current.sources[address]] = fib.Neighbor{Address: address}
			}
		}
		switch {
		case continued.Routes != a.tables.routes[address]:
			reset(bgp.PeerDeconfigured)
			continue // The tables have removed its routes.
		case continued.Negotiated.SettingsHash != current.config.HashSessionSettings(configured) || !current.config.keepsConnection(inherited.config, address):
			reset(bgp.ConfigurationChange)
		default:
			err := continued.Routes.CheckMaximumPrefixes(configured.MaximumPrefixes)
			if err == nil {
				continue
			}
			inherited.failures[address] = err
		}
		for _, family := range route.Families {
			continued.Routes.Flush(family)
		}
	}
}

func (a *active) resetContinued(continued *replication.Continued, code bgp.ErrorCode) {
	err := continued.Relay.Terminate(encodeHardCease(code, continued.Negotiated))
	a.logger.Info("the takeover resets the session", "neighbor", continued.Neighbor, "cease", code.String(), "error", err)
	_ = continued.Relay.Close() // After an error the card resets the connection.
}
