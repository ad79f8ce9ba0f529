// Package model says which routes a correct router may install and advertise. It imports nothing of the router.
//
// ColdStart is the naive result for known inputs. Model handles the time before that: it keeps every path that a
// neighbor has sent and every revision, each with the time at which it was superseded. An observation is correct if
// one revision and one path of each neighbor explain it, none of which was superseded before the observer's horizon.
// In a quiet router only one choice remains, so the same check finds both wrong and late results.
package model

import "slices"

const (
	// FamilyCount is the number of address families. A prefix is an index, and its family is GetFamily.
	FamilyCount = 2
	// ClassCount is the number of prefix lists that policies can reject.
	ClassCount = 4
	// MaxNeighborCount is the width of a Set.
	MaxNeighborCount = 8
	// NoSource stands for the absence of a route.
	NoSource = -1
)

// GetFamily returns 0 for IPv4 and 1 for IPv6.
func GetFamily(prefix int) int { return prefix % FamilyCount }

// GetClass returns the prefix list that holds prefix.
func GetClass(prefix int) int { return prefix / FamilyCount % ClassCount }

// Set holds neighbors or classes.
type Set uint8

// Has reports whether the set contains element.
func (s Set) Has(element int) bool { return s&(1<<element) != 0 }

// Path is a neighbor's route for one prefix. The zero value is a withdrawal.
type Path struct {
	Version uint16
	// Length is that of the AS path. No two neighbors use the same.
	Length int
}

// Exists is false for a withdrawal.
func (p Path) Exists() bool { return p.Version != 0 }

// Settings are the part of a session's config whose change resets it. The router's OPEN shows them.
type Settings struct {
	HoldSeconds int
	LacksIPv6   bool
}

// HasFamily reports whether the session carries family.
func (s Settings) HasFamily(family int) bool { return family == 0 || !s.LacksIPv6 }

// Session is the config of one neighbor.
type Session struct {
	Settings
	// IsLimited stands for a maximum_prefixes that the neighbor always exceeds.
	IsRemoved, IsPortDisabled, IsLimited bool
	// The import policy adds ImportTag as a community, and the export policy sends ExportTag as MED.
	ImportTag, ExportTag             uint16
	LocalPreference                  int
	RejectedImports, RejectedExports Set
	// RejectedSources holds the neighbors whose routes the export policy rejects.
	RejectedSources Set
	// RejectsInvalid is set if the import policy rejects RPKI-invalid routes.
	RejectsInvalid bool
}

// IsEnabled reports whether the session can stay established.
func (s *Session) IsEnabled() bool { return !s.IsRemoved && !s.IsPortDisabled && !s.IsLimited }

// RPKI holds the records that belong to a revision.
type RPKI struct {
	HasCache bool
	// InvalidClasses holds the classes in which every route is RPKI-invalid.
	InvalidClasses Set
}

// Config is one revision with its RPKI records.
type Config struct {
	RPKI
	NonstopRouting bool
	Sessions       []Session
}

// Clone returns a copy that shares nothing with c.
func (c Config) Clone() Config {
	c.Sessions = slices.Clone(c.Sessions)
	return c
}

// Route is what a neighbor is sent. The zero value is a withdrawal.
type Route struct {
	Source                        int
	Version, ImportTag, ExportTag uint16
}

func (c *Config) accepts(source, prefix int, path Path) bool {
	session := &c.Sessions[source]
	return path.Exists() && session.IsEnabled() && session.HasFamily(GetFamily(prefix)) && !c.rejectsImport(source, prefix)
}

func (c *Config) rejectsImport(source, prefix int) bool {
	session, class := &c.Sessions[source], GetClass(prefix)
	return session.RejectedImports.Has(class) || session.RejectsInvalid && c.InvalidClasses.Has(class)
}

// getRank is higher for a better path.
func (c *Config) getRank(source int, path Path) int {
	return c.Sessions[source].LocalPreference<<16 - path.Length
}

// export returns what receiver is sent if the path of source is the best.
func (c *Config) export(receiver, prefix, source int, path Path) Route {
	session := &c.Sessions[receiver]
	if source == NoSource || source == receiver || session.RejectedSources.Has(source) || session.RejectedExports.Has(GetClass(prefix)) {
		return Route{}
	}
	return Route{Source: source, Version: path.Version, ImportTag: c.Sessions[source].ImportTag, ExportTag: session.ExportTag}
}

// Result is the state of one prefix in a converged router.
type Result struct {
	Best, Backup int
	// Routes is indexed by receiver.
	Routes []Route
}

// ColdStart returns the result for prefix, given the path of each neighbor.
func ColdStart(config *Config, prefix int, paths []Path) Result {
	var sources []int
	for source, path := range paths {
		if config.accepts(source, prefix, path) {
			sources = append(sources, source)
		}
	}
	slices.SortFunc(sources, func(a, b int) int { return config.getRank(b, paths[b]) - config.getRank(a, paths[a]) })
	sources = append(sources, NoSource, NoSource)
	result := Result{Best: sources[0], Backup: sources[1], Routes: make([]Route, len(paths))}
	for receiver := range paths {
		if result.Best != NoSource && config.Sessions[receiver].HasFamily(GetFamily(prefix)) {
			result.Routes[receiver] = config.export(receiver, prefix, result.Best, paths[result.Best])
		}
	}
	return result
}
