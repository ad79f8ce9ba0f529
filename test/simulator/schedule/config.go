package schedule

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/test/simulator/model"
)

const (
	maxPrefixCount  = 24
	firstNeighborAS = 64501
	// The high halves of the communities that carry a path's version and the import policy's tag. A path of
	// neighbor N also has the community sourceCommunity:N.
	sourceCommunity, versionCommunity, tagCommunity = 65001, 65002, 65003
)

// prefixes is indexed by the prefixes of package model.
var prefixes = func() (list []netip.Prefix) {
	for index := range maxPrefixCount / model.FamilyCount {
		list = append(list,
			netip.MustParsePrefix(fmt.Sprintf("10.0.%d.0/24", index)), netip.MustParsePrefix(fmt.Sprintf("2001:db8:1%02d::/48", index)))
	}
	return list
}()

// getNeighborAddress returns 192.0.1N.2 or 2001:db8:1N::2 for the index N.
func getNeighborAddress(index, family int) netip.Addr {
	if family == 0 {
		return netip.AddrFrom4([4]byte{192, 0, byte(10 + index), 2})
	}
	return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 5: byte(0x10 + index), 15: 2})
}

func findNeighborIndex(address netip.Addr) int { return int(address.As4()[2]) - 10 }

func getCardSlot(neighborIndex int) int { return neighborIndex % cardCount }

// findPortIndex returns the neighbor on a port or behind a recursive one, or model.NoSource for the empty name.
func findPortIndex(name string) int {
	index, err := strconv.Atoi(strings.TrimPrefix(name, "port-"))
	if err != nil {
		return findLoopbackIndex(name)
	}
	return index
}

type configState struct {
	startupText string
	// config is the committed one, and history holds its predecessors.
	config  model.Config
	history []model.Config
	// isCommitting is set until the outcome of a commit is known. There is one at a time.
	isCommitting    bool
	switchoverCount int
	cache           cache
	lastTag         uint16
	requestCount    int
}

func (s *schedule) setUpConfig() {
	s.config = model.Config{NonstopRouting: s.drawChance(0.6), Sessions: make([]model.Session, s.neighborCount)}
	for index := range s.config.Sessions {
		s.config.Sessions[index] = model.Session{Settings: model.Settings{HoldSeconds: 180}, LocalPreference: 100}
		s.config.Sessions[index].RejectsInvalid = s.drawChance(0.5)
		s.neighbors = append(s.neighbors, s.newNeighbor(index))
	}
	s.config.HasCache = s.drawChance(0.4)
	s.changePolicies(&s.config)
	s.trace("config %+v", s.config)
	s.model = model.New(s.config, s.prefixCount, s.gracePeriod, s.getTime)
}

func (s *schedule) formatConfig(config *model.Config) string {
	var text, neighbors, policies strings.Builder
	fmt.Fprintf(&text, "as: 64500\nrouter_id: 192.0.2.1\nchassis: {card_count: %d}\n", cardCount)
	text.WriteString(formatCaches(config))
	fmt.Fprintf(&text, "bgp: {nonstop_routing: %t, grace_period: %s}\nports:\n", config.NonstopRouting, s.gracePeriod)
	s.writeIGPPorts(&text)
	for index, session := range config.Sessions {
		if !session.IsRemoved {
			s.neighbors[index].writeConfig(&neighbors, &session)
			writePolicies(&policies, index, &session)
		}
		if s.neighbors[index].isLoopback() {
			continue
		}
		ipv4, ipv6 := getNeighborAddress(index, 0), getNeighborAddress(index, 1)
		fmt.Fprintf(&text, "- {name: port-%d, card: %d, disabled: %t, bfd: {disabled: true}, ",
			index, getCardSlot(index), session.IsPortDisabled)
		fmt.Fprintf(&text, "ipv4: {address: %s, peer: %s}, ipv6: {address: '%s', peer: '%s'}}\n", ipv4.Prev(), ipv4, ipv6.Prev(), ipv6)
	}
	fmt.Fprintf(&text, "neighbors:\n%spolicies:\n%sprefix_lists:\n  padding: [%s le 32]\n", &neighbors, &policies, paddingRange)
	var classes [model.ClassCount][]string
	for index, prefix := range prefixes[:s.prefixCount] {
		classes[model.GetClass(index)] = append(classes[model.GetClass(index)], "'"+prefix.String()+"'")
	}
	for class, members := range classes {
		fmt.Fprintf(&text, "  class-%d: [%s]\n", class, strings.Join(members, ", "))
	}
	for _, f := range features {
		if f.writeConfig != nil {
			f.writeConfig(s, &text)
		}
	}
	return text.String()
}

func (n *neighbor) writeConfig(text *strings.Builder, session *model.Session) {
	families, limit := "ipv4, ipv6", 100000
	if session.LacksIPv6 {
		families = "ipv4"
	}
	if session.IsLimited {
		limit = 1 // See minPaddingCount.
	}
	fmt.Fprintf(text, "- {address: %s, as: %d, families: [%s], import: in-%d, export: out-%[4]d, ",
		getNeighborAddress(n.index, 0), n.getAS(), families, n.index)
	if n.isLoopback() {
		text.WriteString("update_source: loopback, route_reflector_client: true, ")
	}
	fmt.Fprintf(text, "hold_time: %ds, passive: %t, maximum_prefixes: %d}\n", session.HoldSeconds, n.isDialer, limit)
}

func writePolicies(text *strings.Builder, index int, session *model.Session) {
	writeRejections := func(rejected model.Set, match string) {
		for element := range model.MaxNeighborCount {
			if rejected.Has(element) {
				fmt.Fprintf(text, "  - {match: {"+match+"}, action: reject}\n", element)
			}
		}
	}
	fmt.Fprintf(text, "  in-%d:\n  - {match: {prefix_list: padding}, action: reject}\n", index)
	if session.RejectsInvalid {
		text.WriteString("  - {match: {rpki: invalid}, action: reject}\n")
	}
	writeRejections(session.RejectedImports, "prefix_list: class-%d")
	fmt.Fprintf(text, "  - {set: {local_preference: %d, add_communities: ['%d:%d']}, action: accept}\n  out-%d:\n",
		session.LocalPreference, tagCommunity, session.ImportTag, index)
	writeRejections(session.RejectedExports, "prefix_list: class-%d")
	writeRejections(session.RejectedSources, "communities: ['"+strconv.Itoa(sourceCommunity)+":%d']")
	fmt.Fprintf(text, "  - {set: {med: %d}, action: accept}\n", session.ExportTag)
}

// commit starts a commit of next. Unless confirmTimeout is 0, the router rolls it back after that time.
func (s *schedule) commit(next model.Config, confirmTimeout time.Duration) bool {
	s.removeDisabledLoopbackNeighbors(&next)
	p, text := s.getActive(), s.formatConfig(&next)
	if p == nil || s.isCommitting || text == s.formatConfig(&s.config) {
		return false
	}
	s.isCommitting = true
	s.requestCount++
	request := api.PlannedCommit{
		CommitRequest: api.CommitRequest{RequestID: strconv.Itoa(s.requestCount), Text: text, ConfirmSeconds: confirmTimeout.Seconds()},
		Hash:          sha256.Sum256([]byte(text)),
	}
	endDisturbance := s.disturb(0)
	s.propose(next)
	if confirmTimeout > 0 {
		s.propose(s.config)
	}
	s.start(func() {
		err := s.call(p, func(ctx context.Context, backend api.Backend) error {
			committed, err := backend.GetConfig(ctx, 0)
			if err == nil {
				request.BaseRevision = committed.Revision.Revision
				_, err = backend.Commit(ctx, request)
			}
			return err
		})
		s.trace("commit returns %v", err)
		if confirmTimeout > 0 {
			s.awaitRollback(confirmTimeout)
		} else {
			s.resolveCommit(next, err == nil)
		}
		s.isCommitting = false
		endDisturbance()
	})
	return true
}

func (s *schedule) propose(next model.Config) {
	s.trace("propose %+v", next)
	s.model.Propose(next)
	for index, n := range s.neighbors {
		before, after := &s.config.Sessions[index], &next.Sessions[index]
		if before.Settings != after.Settings || before.IsEnabled() != after.IsEnabled() || !before.IsEnabled() && *before != *after {
			n.allowFlush()
		}
		n.mayBeIdle = n.mayBeIdle || after.IsLimited
	}
}

// readConfig waits for a linearizable read of the committed text.
func (s *schedule) readConfig() string {
	for ; ; s.sleep(tickInterval / 4) {
		var committed api.Config
		if p := s.getActive(); p != nil && s.call(p, func(ctx context.Context, backend api.Backend) (err error) {
			committed, err = backend.GetConfig(ctx, 0)
			return err
		}) == nil {
			return committed.Text
		}
	}
}

func (s *schedule) resolveCommit(next model.Config, isAcknowledged bool) {
	isCommitted := s.readConfig() == s.formatConfig(&next)
	s.trace("the commit has taken effect: %t", isCommitted)
	if isAcknowledged && !isCommitted {
		s.report("lost-commit", "the router has another config than the one that it has acknowledged")
	}
	if s.model.Resolve(isCommitted); isCommitted {
		s.history, s.config = append(s.history, s.config), next
	}
}

func (s *schedule) awaitRollback(confirmTimeout time.Duration) {
	const tolerance = 5 * time.Second
	for deadline := s.getTime() + confirmTimeout + tolerance; ; s.sleep(tickInterval) {
		// A processor that is paused in the read returns a result from any time after its start.
		isLate := s.getTime() > max(deadline, s.takeoverTime+tolerance, s.interferenceEnd+tolerance) && s.interferenceCount == 0
		if s.readConfig() == s.formatConfig(&s.config) {
			break
		}
		if isLate {
			s.report("late-rollback", "an unconfirmed commit is still in effect")
			break
		}
	}
	s.model.Resolve(true)
}
