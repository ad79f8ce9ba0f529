package topology

import "nsfr/internal/config"

// Relationship is the commercial role of an eBGP neighbor under a carrier's policy:
// routes from customers are preferred to those from peers, and those to routes from
// transits. Customers receive every best route. Peers and transits receive only the
// best routes that came from customers.
type Relationship string

// The relationships.
const (
	Customer Relationship = "customer"
	Peer     Relationship = "peer"
	Transit  Relationship = "transit"
)

// customerCommunity, 64500:100, marks the routes from customers throughout the AS.
const customerCommunity config.Community = carrierAS<<16 | 100

var localPreferences = map[Relationship]uint32{Customer: 300, Peer: 200, Transit: 100}

// GetImportName returns the name of the import policy in GetCarrierPolicies.
func (r Relationship) GetImportName() string { return "from-" + string(r) }

// GetExportName returns the name of the export policy in GetCarrierPolicies.
func (r Relationship) GetExportName() string { return "to-" + string(r) }

// GetCarrierPolicies returns the import and export policy of each relationship, by name.
func GetCarrierPolicies() map[string]config.Policy {
	policies, marker := map[string]config.Policy{}, []config.Community{customerCommunity}
	for relationship, preference := range localPreferences {
		imported := config.Term{Set: config.Set{LocalPreference: &preference}, Action: config.Accept}
		exported := config.Term{Set: config.Set{RemoveCommunities: marker}, Action: config.Accept}
		if relationship == Customer {
			imported.Set.AddCommunities = marker
		} else {
			imported.Set.RemoveCommunities, exported.Match.Communities = marker, marker
		}
		policies[relationship.GetImportName()] = config.Policy{imported}
		policies[relationship.GetExportName()] = config.Policy{exported}
	}
	return policies
}

// SetRelationship gives the group the policies of relationship. The file needs GetCarrierPolicies.
func (g *NeighborGroup) SetRelationship(relationship Relationship) {
	g.Import, g.Export = config.PolicyChain(relationship.GetImportName()), config.PolicyChain(relationship.GetExportName())
	g.Feed.Preference = localPreferences[relationship]
}
