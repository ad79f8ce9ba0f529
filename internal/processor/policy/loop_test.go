package policy

import (
	"testing"

	"nsfr/internal/config"
)

func TestImportPolicyDependsOnlyOnTheLocalASesThatNoNeighborHas(t *testing.T) {
	getFingerprint := func(localAS uint32) Fingerprint {
		router := &config.Router{AS: 64500, Neighbors: []config.Neighbor{
			{Peering: config.Peering{AS: 64501, Import: "accept"}}, {Peering: config.Peering{AS: 64502, LocalAS: localAS}},
		}}
		library, err := Compile(router, nil)
		if err != nil {
			t.Fatal(err)
		}
		return library.GetImportPolicy(&router.Neighbors[0]).GetFingerprint()
	}
	plain, first := getFingerprint(0), getFingerprint(64499)
	if first == plain || first == getFingerprint(64498) || first != getFingerprint(64499) {
		t.Error("the fingerprint does not follow the local_as of the other session")
	}
	if getFingerprint(64501) != plain {
		t.Error("the neighbor's own AS counts as a loop")
	}
}
