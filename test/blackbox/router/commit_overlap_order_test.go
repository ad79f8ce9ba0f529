//go:build blackbox

package router

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// The index of a prefix modulo kindCount decides how its routes change.
const (
	kindConstant = iota // source 0 never changes it
	kindModified        // source 0 changes its attributes
	kindBackedUp        // source 0 flaps, and source 1 keeps a longer path
	kindVolatile        // all sources flap
	kindCount
)

// orderBlockCount divides the prefixes into prefix lists. Generation g tags blocks 0 to 4, and filters block g%3.
const orderBlockCount = 8

type orderSource struct {
	*speaker
	index    int
	mutex    sync.Mutex
	versions map[int]uint32
	latest   uint32
}

type orderObservation struct {
	generation   uint32
	historyIndex int
	versions     [3]uint32
	// isGone is set for a source whose last route was followed by a worse one or by a withdrawal.
	isGone [3]bool
}

// orderChecker judges each UPDATE and each dumped route, from the version and the config generations in its communities.
type orderChecker struct {
	*router
	prefixes   []netip.Prefix
	indexes    map[netip.Prefix]int
	sources    []*orderSource
	receivers  []*speaker
	generation atomic.Uint32
	logMutex   sync.Mutex
	counts     map[string]int
	startTime  time.Time
	// history lists the generations in the order of their commits. logMutex guards it.
	history []uint32
	// termCount is the number of costly terms in the import policy of the feeds.
	termCount int
	feeds     []*speaker
	// spare is a receiver that commits remove and add.
	spare *speaker
	// spareClient is an internal receiver whose session commits reset.
	spareClient *speaker
	// isCyclic makes generations and versions repeat, so that their order is not judged.
	isCyclic bool
	// isExportOnly keeps the import policy at generation 1.
	isExportOnly bool
	// isBackupQuiet keeps source 1 from changing any route.
	isBackupQuiet bool
	// isChurning is cleared before each comparison of the tables.
	isChurning atomic.Bool
	// mayLackPaths is set from a takeover without a ready standby until the tables match. A prefix that loses
	// source 0 then takes the best path known so far, and later that of a better source which has yet to resend.
	mayLackPaths atomic.Bool
}

func (c *orderChecker) getImportGeneration(generation uint32) uint32 {
	if c.isExportOnly {
		return min(generation, 1)
	}
	return generation
}

func (c *orderChecker) reportViolation(kind, format string, arguments ...any) {
	c.logMutex.Lock()
	defer c.logMutex.Unlock()
	if c.counts[kind]++; c.counts[kind] <= 1 {
		c.t.Errorf("%.2f %s: %s", time.Since(c.startTime).Seconds(), kind, fmt.Sprintf(format, arguments...))
	}
}

func (c *orderChecker) getBlock(index int) int {
	half := len(c.prefixes) / 2
	return index % half * orderBlockCount / half
}

func (c *orderChecker) isStable(index int) bool {
	return index%kindCount != kindVolatile && c.getBlock(index) >= 3
}

func (c *orderChecker) encodeRoute(s *orderSource, index int, version uint32) []byte {
	attributes := s.buildAttributes(wire.GetFamily(c.prefixes[index]), slices.Repeat([]uint32{70000}, 1+2*s.index)...)
	attributes[wire.AttributeLargeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(uint32(s.index), version, uint32(index/32))}
	return wire.EncodeAnnouncement(attributes, c.prefixes[index:index+1])
}

func (c *orderChecker) setGeneration(generation uint32) {
	c.generation.Store(generation)
	c.logMutex.Lock()
	c.history = append(c.history, generation)
	c.logMutex.Unlock()
	buildTerm := func(kind int, generation uint32) fields {
		return fields{"match": fields{"prefix_list": "tagged"}, "set": fields{"add_communities": []string{fmt.Sprintf("%d:%d", kind, generation)}}}
	}
	c.config["policies"] = fields{
		"in":  []fields{buildTerm(1, c.getImportGeneration(generation)), {"action": "accept"}},
		"out": []fields{{"match": fields{"prefix_list": fmt.Sprint("block-", generation%3)}, "action": "reject"}, buildTerm(2, generation), {"action": "accept"}},
	}
	policies, importGeneration := c.config["policies"].(fields), c.getImportGeneration(generation)
	policies["in-0"], policies["in-1"], policies["in-2"] = policies["in"], policies["in"], policies["in"]
	switch match := (fields{"prefix_list": "block-4"}); importGeneration % 4 {
	case 1:
		policies["in-1"] = append([]fields{{"match": match, "set": fields{"local_preference": 200}}}, policies["in"].([]fields)...)
	case 3:
		policies["in-0"] = append([]fields{{"match": match, "action": "reject"}}, policies["in"].([]fields)...)
	}
	policies["out"] = append(buildCostlyTerms(getIntegerSetting("EXPORT_TERM_COUNT", 0)), policies["out"].([]fields)...)
	policies["costly"] = append(buildCostlyTerms(c.termCount), buildTerm(1, importGeneration), fields{"set": fields{"med": len(c.history)}, "action": "accept"})
}

// buildCostlyTerms returns terms that match no route, and run in the general regular-expression engine.
func buildCostlyTerms(count int) (terms []fields) {
	for range count {
		terms = append(terms, fields{"match": fields{"as_path": "1.{22}9_9$"}, "action": "reject"})
	}
	return terms
}

// advanceHistory reports whether generation is that of the last observation or of a later commit.
func (c *orderChecker) advanceHistory(previous *orderObservation, generation uint32) bool {
	c.logMutex.Lock()
	defer c.logMutex.Unlock()
	offset := slices.Index(c.history[previous.historyIndex:], generation)
	previous.historyIndex += max(offset, 0)
	return offset >= 0
}

func parseOrderRoute(attributes wire.AttributeSet) (source int, version uint32, generations [3]uint32) {
	large := attributes[wire.AttributeLargeCommunities].Value
	for community := range slices.Chunk(attributes[wire.AttributeCommunities].Value, 4) {
		generations[wire.NetworkOrder.Uint16(community)] = uint32(wire.NetworkOrder.Uint16(community[2:]))
	}
	if large == nil { // The route is a feed's.
		return 2, 0, generations
	}
	return int(wire.NetworkOrder.Uint32(large)), wire.NetworkOrder.Uint32(large[4:]), generations
}

// markGone records that the first sourceCount sources have no route.
func (c *orderChecker) markGone(observation *orderObservation, sourceCount int) {
	for source := range sourceCount {
		if source == 0 || !c.mayLackPaths.Load() {
			observation.isGone[source] = true
		}
	}
}

func (c *orderChecker) watchReceiver(s *speaker) {
	observed := make([]orderObservation, len(c.prefixes))
	s.options.onUpdate = func(update wire.UpdateMessage) {
		name := s.port["name"]
		for _, prefix := range update.Withdrawn {
			observed[c.indexes[prefix]].isGone = [3]bool{true, true, true}
			if c.isStable(c.indexes[prefix]) {
				c.reportViolation("withdrawal of a stable prefix", "%v kind %d at %s", prefix, c.indexes[prefix]%kindCount, name)
			}
		}
		if update.EndOfRIBFamily != 0 {
			for prefix := range s.state.StalePrefixes {
				if wire.GetFamily(prefix) == update.EndOfRIBFamily && c.isStable(c.indexes[prefix]) {
					c.reportViolation("early End-of-RIB", "%v kind %d at %s", prefix, c.indexes[prefix]%kindCount, name)
				}
			}
		}
		for _, prefix := range update.Announced {
			index := c.indexes[prefix]
			source, version, generations := parseOrderRoute(update.Attributes)
			previous, block := &observed[index], c.getBlock(index)
			description := func() string {
				return fmt.Sprintf("%v kind %d block %d at %s: source %d version %d generations %v after %+v", prefix, index%kindCount, block, name, source, version, generations[1:], *previous)
			}
			switch nextHop := slices.Concat(update.Attributes[wire.AttributeNextHop].Value, update.Attributes[wire.AttributeMPReach].Value); {
			case generations[1] != c.getImportGeneration(generations[2]) || (generations[1] == 0) != (block > 4):
				c.reportViolation("mixed configs", "%s", description())
			case block < 3 && int(generations[2]%3) == block:
				c.reportViolation("leak", "%s", description())
			case block <= 4 && !c.advanceHistory(previous, generations[2]):
				c.reportViolation(fmt.Sprint("older config, volatile: ", index%kindCount == kindVolatile, " at ", name), "%s", description())
			case version != 0 && version < previous.versions[source] && !c.isCyclic: // A feed's route has version 0.
				c.reportViolation("older version", "%s", description())
			case version == previous.versions[source] && previous.isGone[source] && block >= 3 && block != 4 && !c.isCyclic && (source == 0 || index%kindCount == kindVolatile):
				c.reportViolation("returned route", "%s", description())
			case version == 0 && index%kindCount == kindBackedUp && !c.mayLackPaths.Load():
				c.reportViolation("a feed's route replaces a stable backup", "%s", description())
			case version == 0 && index%kindCount <= kindModified:
				c.reportViolation("a feed's route replaces a stable source", "%s", description())
			case index%kindCount <= kindModified && (source == 1) != (block == 4 && generations[1]%2 == 1), block == 4 && generations[1]%4 == 3 && source == 0:
				c.reportViolation("wrong source", "%s", description())
			case !slices.Equal(nextHop, s.link.localIPv4.AsSlice()) && !slices.Equal(nextHop, s.link.localIPv6.AsSlice()):
				c.reportViolation("wrong next hop", "%s", description())
			}
			c.markGone(previous, source)
			previous.isGone[source] = false
			previous.generation, previous.versions[source] = generations[2], cmp.Or(version, previous.versions[source])
		}
	}
}

func (c *orderChecker) changeRoutes(s *orderSource, random *rand.Rand, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var messages []byte
	if !c.isChurning.Load() {
		return
	}
	if s.latest++; c.isCyclic {
		s.latest = 1 + random.Uint32N(2)
	}
	start := random.IntN(len(c.prefixes))
	for offset := range count {
		index := (start + offset) % len(c.prefixes)
		switch kind := index % kindCount; {
		case kind == kindConstant, s.index > 0 && kind != kindVolatile, s.index == 1 && c.isBackupQuiet:
		case kind != kindModified && random.IntN(2) == 0:
			delete(s.versions, index)
			messages = append(messages, wire.EncodeWithdrawal(wire.GetFamily(c.prefixes[index]), c.prefixes[index:index+1])...)
		default:
			s.versions[index] = s.latest
			messages = append(messages, c.encodeRoute(s, index, s.latest)...)
		}
	}
	s.sendMessage(messages)
}

// checkDump reads one dump. A complete one must have each stable prefix once, and only routes of one config.
func (c *orderChecker) checkDump(ctx context.Context, slot int, query string) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	response, err := c.sendAPIRequest(ctx, slot, "/v1/routes?"+query, nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != 200 {
		return
	}
	seen, lines := map[int]bool{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		var route struct {
			Prefix netip.Prefix
			Paths  []struct{ Best, Stale bool }
		}
		if json.Unmarshal(lines.Bytes(), &route) != nil {
			continue
		}
		index, bestCount := c.indexes[route.Prefix], 0
		for _, path := range route.Paths {
			if path.Best {
				bestCount++
			}
		}
		if seen[index] || bestCount > 1 && !route.Paths[0].Stale || bestCount == 0 && c.isStable(index) && !strings.HasPrefix(query, "neighbor") {
			c.reportViolation("wrong dump line", "%s: %s", query, lines.Text())
		}
		seen[index] = true
	}
	if lines.Err() != nil || strings.HasPrefix(query, "advertised") && len(seen) == 0 {
		return
	}
	var missing []netip.Prefix
	for index, prefix := range c.prefixes {
		if c.isStable(index) && !seen[index] && (index%kindCount != kindBackedUp || !strings.HasPrefix(query, "neighbor")) {
			missing = append(missing, prefix)
		}
	}
	if len(missing) > 0 {
		c.reportViolation("incomplete dump "+query[:min(len(query), 4)], "%s lacks %d stable prefixes, such as %v kind %d", query, len(missing), missing[0], c.indexes[missing[0]]%kindCount)
	}
}

func (c *orderChecker) listDifferences() (differences []string) {
	for _, source := range c.sources {
		source.mutex.Lock()
		defer source.mutex.Unlock()
	}
	generation := c.generation.Load()
	receivers := append(slices.Clone(c.receivers), c.spare)
	if c.spare.isPortOmitted {
		receivers = c.receivers
	}
	for _, s := range receivers {
		for index, prefix := range c.prefixes {
			expected, actual := "none", "none"
			for _, source := range slices.Backward(c.sources) {
				_, hasBackup := c.sources[1].versions[index]
				if phase := c.getImportGeneration(generation) % 4; c.getBlock(index) == 4 && (phase == 3 && source.index == 0 || phase == 1 && hasBackup && source.index != 1) {
					continue
				}
				if version, exists := source.versions[index]; exists && c.getBlock(index) != int(generation%3) {
					generations := [3]uint32{0, c.getImportGeneration(generation), generation}
					if c.getBlock(index) > 4 {
						generations = [3]uint32{}
					}
					expected = fmt.Sprint(source.index, version, generations)
				}
			}
			if attributes := s.getRoute(prefix); attributes != nil {
				actual = fmt.Sprint(parseOrderRoute(attributes))
			}
			if actual != expected {
				differences = append(differences, fmt.Sprintf("%v kind %d block %d at %s is %s, expected %s", prefix, index%kindCount, c.getBlock(index), s.port["name"], actual, expected))
			}
		}
	}
	return differences
}

func (c *orderChecker) runAction(action string, random *rand.Rand) (detail string) {
	receiver, source := c.receivers[random.IntN(len(c.receivers))], c.sources[random.IntN(len(c.sources))]
	status := c.findActive()
	pauseProcess := func(name string, maxMilliseconds int) string {
		duration := time.Duration(random.IntN(maxMilliseconds)) * time.Millisecond
		c.signalProcessIfRunning(name, syscall.SIGSTOP)
		time.Sleep(duration)
		c.signalProcessIfRunning(name, syscall.SIGCONT)
		return fmt.Sprint(name, " ", duration)
	}
	if action == "killBoth" || (action == "kill" || action == "pause") && !status.Ready {
		c.mayLackPaths.Store(true)
	}
	switch action {
	case "commit":
		if c.isCyclic {
			c.setGeneration(1 + c.generation.Load()%2)
		} else {
			c.setGeneration(slices.Max(c.history) + 1)
		}
		waitUntil(c.t, time.Minute, "a commit", func() bool { _, err := c.tryCommand("config", "commit", c.writeConfig()); return err == nil })
		return fmt.Sprint(c.generation.Load())
	case "burst":
		for range 20 {
			detail = c.runAction("commit", random)
		}
		return detail
	case "rollback":
		if len(c.history) > 1 {
			c.setGeneration(c.history[len(c.history)-2])
			waitUntil(c.t, time.Minute, "a commit", func() bool { _, err := c.tryCommand("config", "commit", c.writeConfig()); return err == nil })
		}
		return fmt.Sprint(c.generation.Load())
	case "toggleFeed":
		feed := c.feeds[random.IntN(len(c.feeds))]
		feed.isPortOmitted = !feed.isPortOmitted
		return fmt.Sprint(feed.port["name"], " ", feed.isPortOmitted, " ", c.runAction("commit", random))
	case "toggleSpare":
		c.spare.isPortOmitted = !c.spare.isPortOmitted
		return fmt.Sprint(c.spare.isPortOmitted, " ", c.runAction("commit", random))
	case "toggleClient":
		target := c.spareClient
		target.neighbor["route_reflector_client"] = target.neighbor["route_reflector_client"] != true
		return c.runAction("commit", random)
	case "killInCommit":
		waitUntil(c.t, time.Minute, "readiness", func() bool { return c.findActive().Ready })
		status, c.spare.isPortOmitted = c.findActive(), !c.spare.isPortOmitted
		delay, killed := time.Duration(random.IntN(900))*time.Millisecond, make(chan struct{})
		time.AfterFunc(delay, func() { c.signalProcessIfRunning(processorNames[status.Slot], syscall.SIGKILL); close(killed) })
		detail = fmt.Sprint(delay, " ", c.spare.isPortOmitted, " ", c.runAction("commit", random))
		<-killed
		if c.spare.isPortOmitted && !pollCondition(5*time.Second, func() bool { return c.spare.countRoutes() == 0 }) {
			c.reportViolation("removed neighbor retains routes", "%s", detail)
		}
		return detail
	case "confirmed":
		waitUntil(c.t, time.Minute, "readiness", func() bool { return c.findActive().Ready })
		previous, revision := c.generation.Load(), c.getRedundancy().ConfigRevision
		c.setGeneration(slices.Max(c.history) + 1)
		c.runCommand("config", "commit", c.writeConfig(), "--confirmed", "3s")
		startTime := time.Now()
		c.setGeneration(previous)
		time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
		detail = c.runAction([]string{"kill", "switchover", "none"}[random.IntN(3)], random)
		waitUntil(c.t, time.Minute, "the rollback", func() bool { return c.getRedundancy().ConfigRevision >= revision+2 })
		return fmt.Sprint(detail, " rollback after ", time.Since(startTime))
	case "kill":
		c.signalProcessIfRunning(processorNames[status.Slot], syscall.SIGKILL)
		return fmt.Sprint("ready=", status.Ready)
	case "killStandby":
		c.signalProcessIfRunning(processorNames[1-status.Slot], syscall.SIGKILL)
	case "killBoth":
		c.signalProcessIfRunning(processorNames[0], syscall.SIGKILL)
		c.signalProcessIfRunning(processorNames[1], syscall.SIGKILL)
	case "switchover":
		_, err := c.tryCommand("switchover")
		return fmt.Sprint("accepted=", err == nil)
	case "pause":
		return pauseProcess(processorNames[random.IntN(2)], 2500)
	case "pauseCard":
		return pauseProcess(fmt.Sprint("card-", random.IntN(c.cardCount)), 500)
	case "soft", "graceful":
		target := c.speakers[random.IntN(len(c.speakers))]
		return fmt.Sprint(target.port["name"], " ", strings.TrimSpace(c.describeCommand("clear", "bgp", target.link.peerIPv4.String(), action)))
	case "refresh":
		receiver.sendMessage(wire.EncodeMessage(wire.MessageRouteRefresh, []byte{0, byte(1 + random.IntN(2)), 0, wire.SAFIUnicast}))
		return fmt.Sprint(receiver.port["name"])
	case "restartSource":
		source.disconnectSession()
		time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		source.setOffline(false)
		return fmt.Sprint(source.index)
	case "killDuringRestart":
		c.waitUntilReady()
		status = c.findActive()
		c.isChurning.Store(true)
		if random.IntN(2) == 0 {
			detail = "commit " + c.runAction("commit", random)
		}
		if !c.isBackupQuiet {
			detail += fmt.Sprint(" source ", source.index)
		} else {
			source = c.sources[1]
		}
		source.disconnectSession()
		time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
		c.signalProcessIfRunning(processorNames[status.Slot], syscall.SIGKILL)
		time.Sleep(time.Second)
		source.setOffline(false)
		time.Sleep(500 * time.Millisecond)
		return detail
	case "restartReceiver":
		receiver.disconnectSession()
		receiver.setOffline(false)
		return fmt.Sprint(receiver.port["name"])
	}
	return ""
}

// TestUpdateOrderUnderOverlappingCommits reads SEED, TERM_COUNT, EXPORT_TERM_COUNT, DURATION_SECONDS, PREFIX_COUNT, NONSTOP, CYCLIC, EXPORT_ONLY, QUIET_BACKUP, DUMPS and the comma-separated ACTIONS.
func TestUpdateOrderUnderOverlappingCommits(t *testing.T) {
	seed, halfCount := uint64(getIntegerSetting("SEED", 1)), getIntegerSetting("PREFIX_COUNT", 16384)/2
	actions := strings.Split("commit,commit,commit,kill,switchover,pause,pauseCard,killStandby,soft,graceful,refresh,restartSource,restartReceiver", ",")
	if list := os.Getenv("ACTIONS"); list != "" {
		actions = strings.Split(list, ",")
	}
	c := &orderChecker{router: newRouter(t), indexes: map[netip.Prefix]int{}, counts: map[string]int{}, startTime: time.Now()}
	c.isCyclic, c.isExportOnly = getIntegerSetting("CYCLIC", 0) == 1, getIntegerSetting("EXPORT_ONLY", 0) == 1
	c.isBackupQuiet = getIntegerSetting("QUIET_BACKUP", 0) == 1
	c.disablePolicyIndex()
	c.setGracePeriod(120 * time.Second)
	c.setNonstopRouting(getIntegerSetting("NONSTOP", 1) == 1)
	c.prefixes = slices.Concat(generatePrefixes(0, halfCount), generateIPv6Prefixes(0, halfCount))
	lists := map[string][]netip.Prefix{}
	for index, prefix := range c.prefixes {
		c.indexes[prefix] = index
		if block := c.getBlock(index); block <= 4 {
			lists["tagged"], lists[fmt.Sprint("block-", block)] = append(lists["tagged"], prefix), append(lists[fmt.Sprint("block-", block)], prefix)
		}
	}
	c.config["prefix_lists"] = lists
	c.setGeneration(1)
	for sourceIndex, as := range []uint32{64501, routerAS, 64503} {
		s := &orderSource{speaker: c.addSpeaker(as, speakerOptions{}), index: sourceIndex, versions: map[int]uint32{}, latest: 1}
		s.neighbor["import"], s.neighbor["export"], s.neighbor["route_reflector_client"] = fmt.Sprint("in-", sourceIndex), "reject", as == routerAS
		for index := range c.prefixes {
			if sourceIndex == 0 || sourceIndex == 1 && (index%kindCount == kindBackedUp || c.getBlock(index) == 4) {
				s.versions[index] = 1
			}
		}
		s.sendRoutes = func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			var messages []byte
			for index, version := range s.versions {
				messages = append(messages, c.encodeRoute(s, index, version)...)
			}
			s.sendMessage(messages)
			s.sendMessage(slices.Concat(wire.EncodeWithdrawal(wire.AFIIPv4, nil), wire.EncodeWithdrawal(wire.AFIIPv6, nil)))
		}
		// One connection gets both the table and End-of-RIB, or neither.
		s.options.onEstablished = s.sendRoutes
		c.sources = append(c.sources, s)
	}
	for index, options := range []speakerOptions{{}, {readBytesPerSecond: 100_000}, {}, {noFourByteAS: true}, {readBytesPerSecond: 300_000}, {}} {
		s := c.addSpeaker([]uint32{64511, 64512, 64513, 64514, routerAS, routerAS}[index], options)
		if s.neighbor["export"] = "out"; index == 2 || index == 5 {
			s.port["bgp_bandwidth_mbps"] = float64(halfCount) / 8192 * float64(index-1)
		}
		c.watchReceiver(s)
		c.receivers = append(c.receivers, s)
	}
	c.spare = c.addSpeaker(64520, speakerOptions{})
	c.spare.neighbor["export"] = "out"
	c.watchReceiver(c.spare)
	c.spareClient = c.addSpeaker(routerAS, speakerOptions{})
	c.spareClient.neighbor["export"] = "out"
	c.watchReceiver(c.spareClient)
	for feedIndex := range 3 {
		// The feeds' paths are worse than those of the sources, and cover the stable prefixes.
		feed := c.addSpeaker(uint32(64600+feedIndex), speakerOptions{})
		feed.neighbor["import"], feed.neighbor["export"], feed.sendRoutes = "costly", "reject", func() {
			waitUntil(t, time.Minute, "the sources' routes", func() bool { return c.receivers[0].countRoutes() >= len(c.prefixes)*7/8 || c.generation.Load() > 1 })
			var messages []byte
			for index, prefix := range c.prefixes {
				if index%kindCount != kindVolatile {
					attributes := feed.buildAttributes(wire.GetFamily(prefix), 111111, 111112, 111113, 111114, 111115, 111116, 111117, uint32(100000+index))
					messages = append(messages, wire.EncodeAnnouncement(attributes, c.prefixes[index:index+1])...)
				}
			}
			feed.sendMessage(messages)
		}
		c.feeds = append(c.feeds, feed)
	}
	// Generation 1 prefers source 1 in block 4, so its paths must precede those of source 0.
	c.sources[0].setOffline(true)
	c.startRouter()
	waitForValue(t, "the path count of source 1", c.countPaths, len(c.sources[1].versions))
	c.sources[0].setOffline(false)
	waitUntil(t, time.Minute, "the first tables", func() bool { return c.listDifferences() == nil })
	c.waitUntilReady()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var clients sync.WaitGroup
	for _, s := range c.sources {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(s.index+1))); ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
				c.changeRoutes(s, random, []int{4, 4, 20, 20, 100, 600}[random.IntN(6)])
			}
		})
	}
	clients.Go(func() {
		queries := []string{"", "best=true", "neighbor=" + c.sources[0].link.peerIPv4.String(), "advertised_to=" + c.receivers[0].link.peerIPv4.String()}
		for index := 0; ctx.Err() == nil && getIntegerSetting("DUMPS", 0) == 1; index++ {
			c.checkDump(ctx, c.findActive().Slot, queries[index%len(queries)])
			time.Sleep(300 * time.Millisecond)
		}
	})
	random := rand.New(rand.NewPCG(seed, 0))
	for deadline := time.Now().Add(time.Duration(getIntegerSetting("DURATION_SECONDS", 60)) * time.Second); time.Now().Before(deadline); {
		c.isChurning.Store(true)
		c.termCount = getIntegerSetting("TERM_COUNT", 30)
		t.Logf("%.2f first commit %s", time.Since(c.startTime).Seconds(), c.runAction("commit", random))
		time.Sleep(200 * time.Millisecond)
		for range 3 + random.IntN(6) {
			action, startTime := actions[random.IntN(len(actions))], time.Since(c.startTime)
			t.Logf("%.2f %s %s", startTime.Seconds(), action, c.runAction(action, random))
			time.Sleep(time.Duration([]int{0, 10, 50, 150, 300, 1000}[random.IntN(6)]) * time.Millisecond)
		}
		c.isChurning.Store(false)
		if random.IntN(3) > 0 {
			c.termCount = 0
			t.Logf("%.2f cheap commit %s", time.Since(c.startTime).Seconds(), c.runAction("commit", random))
		}
		waitUntil(t, time.Minute, "readiness", func() bool { return c.findActive().Ready })
		if !pollCondition(time.Minute, func() bool { time.Sleep(200 * time.Millisecond); return c.listDifferences() == nil }) {
			differences := c.listDifferences()
			t.Errorf("%d final differences, such as\n%s\n%s", len(differences), strings.Join(differences[:min(len(differences), 5)], "\n"), c.describeCommand("show", "bgp", "summary"))
			break
		}
		c.mayLackPaths.Store(false)
		t.Logf("%.2f the tables match", time.Since(c.startTime).Seconds())
	}
	cancel()
	clients.Wait()
	for _, s := range c.receivers {
		readState(s, func(state *speakerState) bool {
			for prefix, deletionTime := range state.deletionTimes {
				if c.isStable(c.indexes[prefix]) {
					c.reportViolation("deletion of a stable prefix", "%v at %s at %.2f", prefix, s.port["name"], deletionTime.Sub(c.startTime).Seconds())
				}
			}
			return true
		})
	}
	for _, line := range c.listLogLines("level=ERROR", "panic", "fatal error") {
		t.Error(line)
	}
	t.Logf("violations: %v", c.counts)
}
