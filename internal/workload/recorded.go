package workload

import "errors"

// recordedTable holds the routes of one peer of an MRT RIB dump.
type recordedTable struct {
	// sets lists the peer's attribute sets, without its own AS at the start of the path.
	sets []Attributes
	// setOf gives 1 plus the position in sets for each group, or 0 if the peer lacks it.
	setOf []uint32
}

func (r *recordedTable) containsGroup(group uint32) bool {
	return r.setOf[group] != 0
}

func (r *recordedTable) getPathLength(group uint32) int {
	return 1 + len(r.sets[r.setOf[group]-1].ASPath)
}

// addAttributes completes attributes, which hold only what the emulated neighbor adds.
func (r *recordedTable) addAttributes(group uint32, attributes *Attributes) {
	set := &r.sets[r.setOf[group]-1]
	attributes.Origin, attributes.AtomicAggregate = set.Origin, set.AtomicAggregate
	attributes.MED, attributes.HasMED = set.MED, set.HasMED
	attributes.ASPath = append(attributes.ASPath, set.ASPath...)
	attributes.ASSet = append(attributes.ASSet, set.ASSet...)
	attributes.Communities = append(attributes.Communities, set.Communities...)
	attributes.LargeCommunities = append(attributes.LargeCommunities, set.LargeCommunities...)
	attributes.Aggregator = append(attributes.Aggregator, set.Aggregator...)
	attributes.ExtendedCommunities = append(attributes.ExtendedCommunities, set.ExtendedCommunities...)
}

func (u *Universe) loadRIBFile() error {
	return errors.New("rib_file is not supported")
}
