package api

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"net/url"

	"nsfr/internal/config"
	"nsfr/internal/config/pathpattern"
)

// RouteSearch holds conditions in the syntax of a policy's match. An empty one holds for every path.
type RouteSearch struct {
	// Community is a standard, large or extended one, or a range of them.
	Community string
	ASPath    string
	RPKI      string
	// Within is a prefix that covers those of the paths.
	Within string
}

// ListParameters returns the fields by the names of their query parameters.
func (s *RouteSearch) ListParameters() map[string]*string {
	return map[string]*string{"community": &s.Community, "as_path": &s.ASPath, "rpki": &s.RPKI, "within": &s.Within}
}

// Parse returns the conditions, or ErrInvalid. within is invalid if Within is empty.
func (s *RouteSearch) Parse() (match config.Match, within netip.Prefix, err error) {
	if s.Within != "" {
		within, err = ParseDestination(s.Within)
	}
	if s.Community != "" {
		err = cmp.Or(err, parseAnyCommunity([]byte(s.Community), &match))
	}
	if s.RPKI != "" {
		match.RPKI = make([]config.OriginState, 1)
		err = cmp.Or(err, match.RPKI[0].UnmarshalText([]byte(s.RPKI)))
	}
	if s.ASPath != "" && err == nil {
		match.ASPath, err = s.ASPath, cmp.Or(pathpattern.CheckBrackets(s.ASPath), pathpattern.CheckSyntax(s.ASPath))
		if err == nil {
			err = pathpattern.CheckLiterals(s.ASPath)
		}
	}
	if err != nil {
		return config.Match{}, netip.Prefix{}, Errorf(ErrInvalid, "%v", err)
	}
	return match, within, nil
}

func parseAnyCommunity(text []byte, match *config.Match) error {
	var standard config.Community
	var large config.LargeCommunity
	var extended config.ExtendedCommunity
	switch {
	case standard.UnmarshalText(text) == nil:
		match.Communities = []config.Community{standard}
	case large.UnmarshalText(text) == nil:
		match.LargeCommunities = []config.LargeCommunity{large}
	case extended.UnmarshalText(text) == nil:
		match.ExtendedCommunities = []config.ExtendedCommunity{extended}
	default:
		return fmt.Errorf("%q is not a community, such as 64500:100, 64500:*, no-export, 64500:1:2 or rt:64500:100", text)
	}
	return nil
}

// PolicyTerm is a term that a path matches.
type PolicyTerm struct {
	Policy string `json:"policy"`
	// Index counts from 0, as in the errors about a config.
	Index int    `json:"index"`
	Name  string `json:"name,omitempty"`
	// Set is the term's changes as one line of YAML. They apply only if the path is accepted.
	Set    string `json:"set,omitempty"`
	Action string `json:"action,omitempty"`
}

// String returns a form such as "sanity, term origin" or "sanity, term [2]".
func (t PolicyTerm) String() string {
	return t.Policy + ", term " + cmp.Or(t.Name, fmt.Sprintf("[%d]", t.Index))
}

// ExplainExport returns the longest prefix that covers destination, with one path: the one that neighbor
// is sent, or else a rejected one that has the reason.
func (c *Client) ExplainExport(ctx context.Context, destination netip.Prefix, neighbor netip.Addr) (Route, error) {
	return queryActive[Route](ctx, c, "/v1/routes/"+destination.String()+"?advertised_to="+url.QueryEscape(neighbor.String()))
}
