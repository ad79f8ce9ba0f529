package topology

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/isis"
)

// Limits of a topology file.
const (
	MaxRouterCount = 4096
	maxGroupSize   = 1000
)

// namePattern keeps names usable as directory names and in "ROUTER/PORT".
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,31}$`)

// Load reads and validates a topology file.
func Load(path string) (*File, error) {
	file := &File{}
	document, err := yamlfile.Load(path, file)
	if err != nil {
		return nil, err
	}
	if err := file.Validate(); err != nil {
		return nil, document.Locate(err)
	}
	return file, file.ResolvePaths(filepath.Dir(path))
}

// Parse decodes and validates the text of a topology file. Errors start with name.
func Parse(name string, text []byte) (*File, error) {
	file := &File{}
	document, err := yamlfile.Decode(name, text, file)
	if err != nil {
		return nil, err
	}
	if err := file.Validate(); err != nil {
		return nil, document.Locate(err)
	}
	return file, nil
}

// ResolvePaths makes the workload's file paths absolute, starting at directory.
func (f *File) ResolvePaths(directory string) (err error) {
	for _, path := range []*string{&f.Workload.PrefixFile, &f.Workload.RIBFile, &f.Workload.UpdateFile} {
		if *path != "" && !filepath.IsAbs(*path) {
			if *path, err = filepath.Abs(filepath.Join(directory, *path)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Validate checks the names, references and limits of the file. The paths in
// its errors start with base, the file's position in an enclosing document.
func (f *File) Validate(base ...any) error {
	path := yamlfile.Path(base)
	switch {
	case f.Name != "" && !namePattern.MatchString(f.Name):
		return newNameError(extendPath(path, "name"), f.Name)
	case len(f.Routers) == 0 || len(f.Routers) > MaxRouterCount:
		return yamlfile.Errorf(extendPath(path, "routers"), "router count %d is outside 1 to %d", len(f.Routers), MaxRouterCount)
	case f.MachineCount < 0 || f.MachineCount > len(f.Routers):
		return yamlfile.Errorf(extendPath(path, "machine_count"), "%d is outside 1 to %d", f.MachineCount, len(f.Routers))
	}
	if err := f.Workload.Validate(); err != nil {
		return yamlfile.Errorf(extendPath(path, "workload"), "%v", err)
	}
	indexes, neighborCount := map[string]int{}, 0
	for index, router := range f.Routers {
		routerPath := extendPath(path, "routers", index)
		if _, exists := indexes[router.Name]; exists {
			return yamlfile.Errorf(extendPath(routerPath, "name"), "router %q is defined twice", router.Name)
		}
		indexes[router.Name] = index
		if err := router.validate(routerPath, f.GetMachineCount()); err != nil {
			return err
		}
		for _, group := range router.Neighbors {
			neighborCount += max(1, group.Count)
		}
		if neighborCount > workload.MaxFeedCount {
			return yamlfile.Errorf(routerPath, "emulated neighbor count %d exceeds the limit of %d", neighborCount, workload.MaxFeedCount)
		}
	}
	// linked and peered hold the pairs of routers with a link and with a BGP session.
	linked, peered, runsISIS := map[[2]string]bool{}, map[[2]string]bool{}, map[string]bool{}
	for index, link := range f.Links {
		linkPath := extendPath(path, "links", index)
		if err := f.validateLink(linkPath, link, indexes); err != nil {
			return err
		}
		pair := link.getPair()
		if linked[pair] {
			return yamlfile.Errorf(linkPath, "routers %s and %s are linked twice", pair[0], pair[1])
		}
		linked[pair], peered[pair] = true, link.Metric == 0
		if link.Metric != 0 {
			runsISIS[pair[0]], runsISIS[pair[1]] = true, true
		}
	}
	for index, session := range f.Sessions {
		sessionPath := extendPath(path, "sessions", index)
		if err := f.validateSession(sessionPath, session, indexes); err != nil {
			return err
		}
		pair := session.getPair()
		switch first, second := indexes[pair[0]], indexes[pair[1]]; {
		case peered[pair]:
			return yamlfile.Errorf(sessionPath, "routers %s and %s have two BGP sessions", pair[0], pair[1])
		case !runsISIS[pair[0]] || !runsISIS[pair[1]]:
			return yamlfile.Errorf(sessionPath, "routers %s and %s each need a link with a metric, for IS-IS", pair[0], pair[1])
		case f.Routers[first].getAS(first) != f.Routers[second].getAS(second):
			return yamlfile.Errorf(sessionPath, "a session between loopbacks needs one AS, and %s and %s have two", pair[0], pair[1])
		}
		peered[pair] = true
	}
	return nil
}

func (s SessionSpec) getPair() [2]string {
	return [2]string{slices.Min(s.Between), slices.Max(s.Between)}
}

func (s *RouterSpec) validate(path yamlfile.Path, machineCount int) error {
	switch {
	case !namePattern.MatchString(s.Name):
		return newNameError(extendPath(path, "name"), s.Name)
	case s.Machine < 0 || s.Machine >= machineCount:
		return yamlfile.Errorf(extendPath(path, "machine"), "%d is outside 0 to %d (see machine_count)", s.Machine, machineCount-1)
	case s.CardCount < 0 || s.CardCount > fabric.MaximumCardCount:
		return yamlfile.Errorf(extendPath(path, "card_count"), "%d is outside 1 to %d", s.CardCount, fabric.MaximumCardCount)
	}
	names := map[string]bool{}
	for index, group := range s.Neighbors {
		groupPath, name := extendPath(path, "neighbors", index), group.getName()
		switch {
		case !namePattern.MatchString(name):
			return newNameError(extendPath(groupPath, "name"), name)
		case names[name]:
			return yamlfile.Errorf(groupPath, "router %s has two neighbor groups named %q", s.Name, name)
		case group.Count < 0 || group.Count > maxGroupSize:
			return yamlfile.Errorf(extendPath(groupPath, "count"), "%d is outside 1 to %d", group.Count, maxGroupSize)
		case group.Card != nil && (*group.Card < 0 || *group.Card >= s.getCardCount()):
			return yamlfile.Errorf(extendPath(groupPath, "card"), "%d is outside 0 to %d", *group.Card, s.getCardCount()-1)
		case !(group.Feed.Fraction >= 0 && group.Feed.Fraction <= 1):
			return yamlfile.Errorf(extendPath(groupPath, "feed", "fraction"), "%g is outside 0 to 1", group.Feed.Fraction)
		}
		names[name] = true
	}
	return nil
}

func (f *File) validateSession(path yamlfile.Path, link SessionSpec, indexes map[string]int) error {
	if len(link.Between) != 2 || link.Between[0] == link.Between[1] {
		return yamlfile.Errorf(extendPath(path, "between"), "%q is not a pair of different routers", link.Between)
	}
	for side, name := range link.Between {
		if _, exists := indexes[name]; !exists {
			return yamlfile.Errorf(extendPath(path, "between", side), "router %q is not defined", name)
		}
	}
	for name := range link.Peering {
		if !slices.Contains(link.Between, name) {
			return yamlfile.Errorf(extendPath(path, "peering", name), "%q is not an end of the link", name)
		}
	}
	firstIndex, secondIndex := indexes[link.Between[0]], indexes[link.Between[1]]
	first, second := &f.Routers[firstIndex], &f.Routers[secondIndex]
	switch {
	case link.Reflector != "" && !slices.Contains(link.Between, link.Reflector):
		return yamlfile.Errorf(extendPath(path, "reflector"), "%q is not an end of the link", link.Reflector)
	case link.Reflector != "" && first.getAS(firstIndex) != second.getAS(secondIndex):
		return yamlfile.Errorf(extendPath(path, "reflector"), "route reflection needs one AS, and the ends have %d and %d",
			first.getAS(firstIndex), second.getAS(secondIndex))
	}
	return nil
}

func (f *File) validateLink(path yamlfile.Path, link LinkSpec, indexes map[string]int) error {
	if err := f.validateSession(path, link.SessionSpec, indexes); err != nil {
		return err
	}
	switch {
	case link.Metric >= isis.MaxLinkMetric:
		return yamlfile.Errorf(extendPath(path, "metric"), "%d is outside 1 to %d", link.Metric, isis.MaxLinkMetric-1)
	case link.Metric != 0 && (link.Reflector != "" || len(link.Peering) > 0 || link.BandwidthMbps != 0):
		return yamlfile.Errorf(path, "a link with a metric has no BGP session, so it takes no reflector, peering or bandwidth_mbps")
	case link.Proxied && slices.ContainsFunc(slices.Collect(maps.Values(link.Peering)), needsDirectConnection):
		return yamlfile.Errorf(path, "the lab cannot cut a link with password or ttl_security, because its proxy ends the TCP connection")
	}
	return nil
}

func needsDirectConnection(peering config.Peering) bool {
	return peering.Password != "" || peering.TTLSecurity != nil && *peering.TTLSecurity
}

func newNameError(path yamlfile.Path, name string) error {
	return yamlfile.Errorf(path, "name %q is not 1 to 32 letters, digits, '-', '_' and '.', starting with a letter or digit", name)
}

func extendPath(path yamlfile.Path, elements ...any) yamlfile.Path {
	return append(slices.Clip(path), elements...)
}
