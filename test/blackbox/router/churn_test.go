//go:build blackbox

package router

import (
	"math/rand/v2"
	"net/netip"
	"sync"

	"nsfr/test/blackbox/wire"
)

// churnCommunityCount makes the UPDATEs large enough to fill the socket buffers of a slow reader.
const churnCommunityCount = 150

// churnRoute is the variable part of an announcement.
type churnRoute struct {
	path        []uint32 // starts with the AS of the speaker
	communities []byte
}

// churnSource sends route changes through a speaker, and records the resulting routes.
// The speaker does not repeat them after a reconnection or a ROUTE-REFRESH.
type churnSource struct {
	speaker *speaker
	// minPathLength must be odd for one source and even for the other, so that AS_PATH length decides selection.
	minPathLength int

	mutex  sync.Mutex
	random *rand.Rand
	routes map[netip.Prefix]churnRoute
}

func newChurnSource(s *speaker, minPathLength int) *churnSource {
	random := rand.New(rand.NewPCG(uint64(s.as), 0))
	return &churnSource{speaker: s, minPathLength: minPathLength, random: random, routes: map[netip.Prefix]churnRoute{}}
}

// announcePrefix sends prefix with a new random AS_PATH and new communities.
func (c *churnSource) announcePrefix(prefix netip.Prefix) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := churnRoute{path: []uint32{c.speaker.as}}
	for range c.minPathLength - 1 + 2*c.random.IntN(3) {
		route.path = append(route.path, 4200000000+c.random.Uint32N(1000))
	}
	firstValue := c.random.Uint32N(60000)
	for index := range uint32(churnCommunityCount) {
		route.communities = wire.NetworkOrder.AppendUint32(route.communities, c.speaker.as<<16|(firstValue+index))
	}
	attributes := c.speaker.buildAttributes(wire.GetFamily(prefix), route.path[1:]...)
	attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: route.communities}
	c.routes[prefix] = route
	c.speaker.sendMessage(wire.EncodeAnnouncement(attributes, []netip.Prefix{prefix}))
}

func (c *churnSource) withdrawPrefix(prefix netip.Prefix) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.routes, prefix)
	c.speaker.sendMessage(wire.EncodeWithdrawal(wire.GetFamily(prefix), []netip.Prefix{prefix}))
}

// changeRandomPrefix announces or withdraws one of prefixes.
func (c *churnSource) changeRandomPrefix(prefixes []netip.Prefix) {
	c.mutex.Lock()
	prefix, isWithdrawal := prefixes[c.random.IntN(len(prefixes))], c.random.IntN(3) == 0
	c.mutex.Unlock()
	if isWithdrawal {
		c.withdrawPrefix(prefix)
	} else {
		c.announcePrefix(prefix)
	}
}
