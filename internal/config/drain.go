package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/platform/yamlfile"
)

const (
	drainKey = "drain"
	// maximumShutdownMessageSize is that of RFC 9003 section 2.
	maximumShutdownMessageSize = 255
)

// Drain lists the parts of the router that traffic should avoid. They keep their sessions and adjacencies,
// and carry what has no other path.
type Drain struct {
	Router bool  `json:"router,omitempty" yaml:"router,omitempty"`
	Cards  []int `json:"cards,omitempty"  yaml:"cards,omitempty,flow"`
	// Ports names ports and interfaces.
	Ports     []string     `json:"ports,omitempty"     yaml:"ports,omitempty,flow"`
	Neighbors []netip.Addr `json:"neighbors,omitempty" yaml:"neighbors,omitempty,flow"`
}

// IsZero reports whether nothing is drained.
func (d Drain) IsZero() bool { return !d.Router && len(d.Cards)+len(d.Ports)+len(d.Neighbors) == 0 }

// Change returns d with the targets of added, and without those of removed.
func (d Drain) Change(added, removed Drain) Drain {
	return Drain{
		Router:    (d.Router || added.Router) && !removed.Router,
		Cards:     changeList(d.Cards, added.Cards, removed.Cards),
		Ports:     changeList(d.Ports, added.Ports, removed.Ports),
		Neighbors: changeList(d.Neighbors, added.Neighbors, removed.Neighbors),
	}
}

func changeList[T comparable](list, added, removed []T) (changed []T) {
	for _, element := range slices.Concat(list, added) {
		if !slices.Contains(changed, element) && !slices.Contains(removed, element) {
			changed = append(changed, element)
		}
	}
	return changed
}

// CoversLink reports whether port is drained by its name, its interface or its card.
func (d Drain) CoversLink(port *Port) bool {
	return !port.IsLoopback && (slices.Contains(d.Cards, port.Card) || slices.Contains(d.Ports, port.Name) ||
		port.IsEthernet() && slices.Contains(d.Ports, port.Ethernet.Interface))
}

// CoversSession reports whether neighbor, which is on port, is drained by its address or with its link.
func (d Drain) CoversSession(neighbor *Neighbor, port *Port) bool {
	return d.CoversLink(port) || slices.Contains(d.Neighbors, neighbor.Address)
}

// findUnknownTargets returns those of d that r does not have.
func (r *Router) findUnknownTargets(d Drain) Drain {
	return Drain{
		Cards: slices.DeleteFunc(slices.Clone(d.Cards), func(slot int) bool { return slot >= 0 && slot < r.Chassis.CardCount }),
		Ports: slices.DeleteFunc(slices.Clone(d.Ports), func(name string) bool {
			return r.FindPort(name) != nil && !r.FindPort(name).IsLoopback
		}),
		Neighbors: slices.DeleteFunc(slices.Clone(d.Neighbors), func(address netip.Addr) bool { return r.FindNeighbor(address) != nil }),
	}
}

// CheckDrainTargets returns an error that names a target of d which r does not have.
func (r *Router) CheckDrainTargets(d Drain) error {
	switch unknown := r.findUnknownTargets(d); {
	case len(unknown.Cards) > 0:
		return fmt.Errorf("card %d is not from 0 to %d", unknown.Cards[0], r.Chassis.CardCount-1)
	case len(unknown.Ports) > 0:
		return fmt.Errorf("%q is not a port or an interface", unknown.Ports[0])
	case len(unknown.Neighbors) > 0:
		return fmt.Errorf("%s is not a neighbor", unknown.Neighbors[0])
	}
	return nil
}

func (v *validator) checkMaintenance() {
	err := v.router.CheckDrainTargets(v.router.Drain)
	v.require(err == nil, path{drainKey}, "%v", err)
	for index := range v.router.Neighbors {
		message := v.router.Neighbors[index].ShutdownMessage
		isLine := utf8.ValidString(message) && !strings.ContainsFunc(message, unicode.IsControl)
		v.require(isLine && len(message) <= maximumShutdownMessageSize,
			path{"neighbors", index, "shutdown_message"}, "is not one line of at most %d bytes of UTF-8", maximumShutdownMessageSize)
	}
}

// KeepDrain gives text, whose config is candidate, the drains of committed that candidate has the targets for. It returns nil if
// there are none, or if text has a drain key of its own. A file that knows nothing of a maintenance thus does not end it.
func KeepDrain(text []byte, candidate, committed *Router) ([]byte, error) {
	renamed := committed.Drain
	renamed.Ports = nil
	for _, name := range committed.Drain.Ports {
		renamed.Ports = append(renamed.Ports, candidate.findNewName(committed.FindPort(name)))
	}
	kept := renamed.Change(Drain{}, candidate.findUnknownTargets(renamed))
	if kept.IsZero() || HasDrainKey(text) {
		return nil, nil
	}
	return ReplaceDrain(text, kept)
}

// findNewName returns the name under which r has the link of former, a port of an earlier config, or else the name of former.
func (r *Router) findNewName(former *Port) string {
	if same := r.FindPort(former.Name); same == nil || !same.hasLinkOf(former) {
		if index := slices.IndexFunc(r.Ports, func(port Port) bool { return port.hasLinkOf(former) }); index >= 0 {
			return r.Ports[index].Name
		}
	}
	return former.Name
}

// hasLinkOf reports whether p is on the card and device of other, and shares a peer with it or, like other, has none.
func (p *Port) hasLinkOf(other *Port) bool {
	isIPv4Equal, isIPv6Equal := p.IPv4.Peer == other.IPv4.Peer, p.IPv6.Peer == other.IPv6.Peer
	return !p.IsLoopback && p.Card == other.Card && p.Ethernet.Device == other.Ethernet.Device &&
		(isIPv4Equal && (isIPv6Equal || p.IPv4.Peer.IsValid()) || isIPv6Equal && p.IPv6.Peer.IsValid())
}

// HasDrainKey reports whether text, a whole or partial config, says what is drained. It is false for invalid YAML.
func HasDrainKey(text []byte) bool {
	if abridged := abridgeText(text); abridged != nil {
		text = abridged.text
	}
	document, err := yamlfile.Parse("config", text)
	if err != nil {
		return false
	}
	node, _ := document.Find(path{drainKey})
	return node != nil
}

// ReplaceDrain returns the text of a valid config with drain.
func ReplaceDrain(text []byte, drain Drain) ([]byte, error) {
	return rewriteText(text, func(text []byte) ([]byte, error) {
		document, err := yamlfile.Parse("config", text)
		if err != nil {
			return nil, err
		}
		return replaceDrain(document, drain)
	})
}

func replaceDrain(document *yamlfile.Document, drain Drain) ([]byte, error) {
	root, _ := document.Find(nil)
	for index := len(root.Content) - 2; index >= 0; index -= 2 {
		if strings.EqualFold(root.Content[index].Value, drainKey) {
			root.Content = slices.Delete(root.Content, index, index+2)
		}
	}
	// A merge key may still supply one.
	if merged, _ := document.Find(path{drainKey}); merged != nil || !drain.IsZero() {
		key := new(yaml.Node)
		key.SetString(drainKey)
		value, err := yamlfile.EncodeNode(drain)
		if err != nil {
			return nil, err
		}
		root.Content = append(root.Content, key, value)
	}
	return document.Rewrite()
}
