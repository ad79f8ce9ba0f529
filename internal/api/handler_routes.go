package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"nsfr/internal/wire/mrt"
	"nsfr/internal/wire/route"
)

// lookupRoute returns the destination itself, or else the longest covering prefix
// that forwards its packets, or else the longest one whose paths are all rejected.
func (h *processorHandler) lookupRoute(request *http.Request) (Route, error) {
	destination, err := ParseDestination(request.PathValue("destination"))
	if err != nil {
		return Route{}, err
	}
	var match Route
	for length := destination.Bits(); length >= 0; length-- {
		found, err := h.backend.LookupRoute(request.Context(), netip.PrefixFrom(destination.Addr(), length).Masked())
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return Route{}, err
		}
		if length == destination.Bits() || slices.ContainsFunc(found.Paths, func(path Path) bool { return path.Best }) {
			match = found
			break
		} else if !match.Prefix.IsValid() {
			match = found
		}
	}
	if !match.Prefix.IsValid() {
		return Route{}, Errorf(ErrNotFound, "no route covers %s", destination)
	}
	if query := request.URL.Query(); query.Has("advertised_to") {
		receiver, err := ParseNeighborAddress(query.Get("advertised_to"))
		if err == nil {
			match, err = h.backend.ExplainExport(request.Context(), match.Prefix, receiver)
		}
		if err != nil {
			return Route{}, err
		}
	}
	return match, describeRoute(&match)
}

// describeRoute fills in the Attributes of each path and puts the best path first.
func describeRoute(described *Route) error {
	for index := range described.Paths {
		path := &described.Paths[index]
		var err error
		if path.Attributes, err = formatAttributes(path.WireAttributes); err != nil {
			return Errorf(ErrInternal, "attributes of %s from %s: %v", described.Prefix, path.Neighbor, err)
		}
	}
	slices.SortFunc(described.Paths, func(a, b Path) int {
		return cmp.Or(cmp.Compare(getDisplayRank(&a), getDisplayRank(&b)), a.Neighbor.Compare(b.Neighbor))
	})
	return nil
}

func getDisplayRank(path *Path) int {
	switch {
	case path.Best:
		return 0
	case path.Backup || path.Multipath:
		return 1
	case !path.Rejected:
		return 2
	default:
		return 3
	}
}

func (h *processorHandler) dumpRoutes(request *http.Request, writer io.Writer) error {
	encodeLine := NewLineEncoder(writer)
	return h.walkRoutes(request, func(visited *Route) error {
		if err := describeRoute(visited); err != nil {
			return err
		}
		return encodeLine(visited)
	})
}

func (h *processorHandler) dumpMRT(request *http.Request, writer io.Writer) error {
	summary, err := h.getSummary(request.Context())
	if err != nil {
		return err
	}
	peers := []mrt.Peer{{AS: summary.AS, RouterID: summary.RouterID}} // The source of local routes.
	peerASes := map[netip.Addr]uint32{}
	for _, neighbor := range summary.Neighbors {
		peerASes[neighbor.Address] = neighbor.AS
		peers = append(peers, mrt.Peer{Address: neighbor.Address, AS: neighbor.AS, RouterID: neighbor.RouterID})
	}
	dump, err := mrt.NewWriter(writer, time.Now(), summary.RouterID, peers)
	if err != nil {
		return err
	}
	var paths []mrt.Path
	return h.walkRoutes(request, func(visited *Route) error {
		paths = paths[:0]
		for index := range visited.Paths {
			if path := &visited.Paths[index]; !path.Rejected && len(path.WireAttributes) > 0 {
				if path.NeighborAS != peerASes[path.Neighbor] {
					return Errorf(ErrRefused, "neighbor %s was added or changed after the dump's peer table was written: repeat the dump", path.Neighbor)
				}
				paths = append(paths, mrt.Path{Peer: path.Neighbor, NextHop: path.NextHop, Attributes: path.WireAttributes})
			}
		}
		if len(paths) == 0 {
			return nil
		}
		return dump.WriteRoutes(route.PrefixFrom(visited.Prefix), paths)
	})
}

func (s *RouteSearch) setCondition(name string, values []string) error {
	field := s.ListParameters()[name]
	switch {
	case field == nil:
		return errors.New("only family, neighbor, advertised_to, best, community, as_path, rpki and within exist")
	case len(values) > 1 || values[0] == "":
		return errors.New("takes exactly one value")
	}
	*field = values[0]
	return nil
}

// walkRoutes visits the routes that the query parameters of request select.
func (h *processorHandler) walkRoutes(request *http.Request, visit func(*Route) error) error {
	var filter RouteFilter
	for name, values := range request.URL.Query() {
		var err error
		switch name {
		case "family":
			filter.Family = new(route.Family)
			err = filter.Family.UnmarshalText([]byte(values[0]))
		case "neighbor":
			filter.Neighbor, err = ParseNeighborAddress(values[0])
		case "advertised_to":
			filter.AdvertisedTo, err = ParseNeighborAddress(values[0])
		case "best":
			filter.BestOnly, err = strconv.ParseBool(values[0])
		default:
			err = filter.setCondition(name, values)
		}
		if err != nil {
			return Errorf(ErrInvalid, "parameter %q: %v", name, err)
		}
	}
	return h.backend.WalkRoutes(request.Context(), filter, visit)
}
