package config

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/platform/yamlfile"
)

// maximumListedRanges is the number of added or removed ranges of one
// list that a Change lists. It counts the others.
const maximumListedRanges = 20

// Diff is the effect of replacing one config with another.
type Diff struct {
	Changes []Change `json:"changes"`
	Resets  []Reset  `json:"resets"`
}

// Change is one setting that differs. Before or After is empty where it is absent.
type Change struct {
	Path   string `json:"path"`
	Before string `json:"before"`
	After  string `json:"after"`
}

// Reset names a session that a change of config takes down.
type Reset struct {
	Neighbor netip.Addr `json:"neighbor"`
	Reason   string     `json:"reason"`
}

// Compare returns the differences between two complete configs, without
// secrets. Comments, layout and the order of unordered lists do not count.
// A setting that is added or removed counts even if the default or the peer group
// has the same value, because a later commit can change those.
func Compare(before, after *Router) Diff {
	diff := Diff{Changes: new(differ).listChanges(before, after)}
	if before.written != nil && after.written != nil {
		isListed := indexBy(diff.Changes, func(change Change) string { return change.Path })
		for _, change := range (&differ{isZeroAbsent: true}).listChanges(before.written, after.written) {
			if _, exists := isListed[change.Path]; !exists {
				diff.Changes = append(diff.Changes, change)
			}
		}
	}
	for _, neighbor := range before.Neighbors {
		if reason := predictReset(before, after, neighbor.Address); reason != "" {
			diff.Resets = append(diff.Resets, Reset{Neighbor: neighbor.Address, Reason: reason})
		}
	}
	return diff
}

func (d *differ) listChanges(before, after *Router) []Change {
	d.compareValues(nil, getGlobalSettings(before), getGlobalSettings(after))
	getTokenName := func(token Token) string { return token.Name }
	compareMaps(d, path{"management", "tokens"},
		indexBy(before.Management.Tokens, getTokenName), indexBy(after.Management.Tokens, getTokenName))
	getStationAddress := func(station Station) string { return station.Address.String() }
	compareMaps(d, path{"bmp", "stations"},
		indexBy(before.BMP.Stations, getStationAddress), indexBy(after.BMP.Stations, getStationAddress))
	getPortName := func(port Port) string { return port.Name }
	compareMaps(d, path{"ports"}, indexBy(before.listConfiguredPorts(), getPortName), indexBy(after.listConfiguredPorts(), getPortName))
	getInterfaceName := func(configured Interface) string { return configured.Name }
	compareMaps(d, path{"interfaces"}, indexBy(before.Interfaces, getInterfaceName), indexBy(after.Interfaces, getInterfaceName))
	compareMaps(d, path{"peer_groups"}, before.PeerGroups, after.PeerGroups)
	getAddress := func(neighbor Neighbor) string { return neighbor.Address.WithZone("").String() }
	compareMaps(d, path{"neighbors"}, indexBy(before.Neighbors, getAddress), indexBy(after.Neighbors, getAddress))
	getPrefix := func(static Route) string { return static.Prefix.String() }
	compareMaps(d, path{"routes"}, indexBy(before.Routes, getPrefix), indexBy(after.Routes, getPrefix))
	compareMaps(d, path{"prefix_lists"}, before.PrefixLists, after.PrefixLists)
	compareMaps(d, path{"as_lists"}, before.ASLists, after.ASLists)
	compareMaps(d, path{"policies"}, before.Policies, after.Policies)
	return d.changes
}

// CompareChassis returns the differences between two complete chassis settings.
func CompareChassis(before, after Chassis) []Change {
	var d differ
	d.compareValues(path{"chassis"}, reflect.ValueOf(before), reflect.ValueOf(after))
	return d.changes
}

func getGlobalSettings(router *Router) reflect.Value {
	global := *router
	global.Ports, global.Interfaces, global.PeerGroups, global.Neighbors = nil, nil, nil, nil
	global.Routes, global.PrefixLists, global.ASLists, global.Policies = nil, nil, nil, nil
	global.Management.Tokens, global.BMP.Stations = nil, nil
	return reflect.ValueOf(global)
}

func indexBy[Item any](items []Item, getKey func(Item) string) map[string]Item {
	itemByKey := make(map[string]Item, len(items))
	for _, item := range items {
		itemByKey[getKey(item)] = item
	}
	return itemByKey
}

// differ walks configs by reflection, so that a new field cannot be overlooked.
type differ struct {
	changes []Change
	// isZeroAbsent is set for configs that are not complete, in which 0 stands for a default.
	isZeroAbsent bool
}

func (d *differ) addChange(field path, before, after string) {
	d.changes = append(d.changes, Change{Path: field.String(), Before: before, After: after})
}

func compareMaps[Item any](d *differ, field path, before, after map[string]Item) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		itemField := path{fmt.Sprintf("%s[%s]", field, key)}
		previous, existed := before[key]
		next, exists := after[key]
		switch {
		case !existed:
			d.addChange(itemField, "", formatInline(next))
		case !exists:
			d.addChange(itemField, formatInline(previous), "")
		default:
			d.compareValues(itemField, reflect.ValueOf(previous), reflect.ValueOf(next))
		}
	}
}

func (d *differ) compareValues(field path, before, after reflect.Value) {
	switch {
	case before.Type() == reflect.TypeFor[PrefixList]():
		compareLists(d, field, before.Interface().(PrefixList), after.Interface().(PrefixList))
	case before.Type() == reflect.TypeFor[ASList]():
		compareLists(d, field, before.Interface().(ASList), after.Interface().(ASList))
	case before.Type() == reflect.TypeFor[Policy]() && before.Len() == after.Len():
		for index := range before.Len() {
			d.compareValues(field.With(index), before.Index(index), after.Index(index))
		}
	case isAbsent(before) && isAbsent(after), reflect.DeepEqual(before.Interface(), after.Interface()):
	case before.Kind() == reflect.Struct && !yamlfile.IsScalarType(before.Type()) && before.Type() != reflect.TypeFor[PrefixLimits]():
		afterFields := maps.Collect(yamlfile.IterateFields(after))
		for tag, beforeField := range yamlfile.IterateFields(before) {
			d.compareValues(field.With(tag.Name), beforeField, afterFields[tag])
		}
	default:
		d.addChange(field, d.formatField(field, before), d.formatField(field, after))
	}
}

// compareLists reports the removed ranges as Before and the added ones as After.
func compareLists[List ~[]Range, Range comparable](d *differ, field path, before, after List) {
	start, beforeEnd, afterEnd := 0, len(before), len(after)
	for start < min(beforeEnd, afterEnd) && before[start] == after[start] {
		start++
	}
	for start < min(beforeEnd, afterEnd) && before[beforeEnd-1] == after[afterEnd-1] {
		beforeEnd, afterEnd = beforeEnd-1, afterEnd-1
	}
	if removed := subtractRanges(before[start:beforeEnd], after); len(removed) > 0 {
		d.addChange(field.With("entries"), formatInline(removed), "")
	}
	if added := subtractRanges(after[start:afterEnd], before); len(added) > 0 {
		d.addChange(field.With("entries"), "", formatInline(added))
	}
}

// subtractRanges needs memory only for list, which is usually far shorter than excluded.
func subtractRanges[List ~[]Range, Range comparable](list, excluded List) List {
	const maxScannedCount = 4 // Comparing an entry costs less than hashing it.
	if len(list) <= maxScannedCount {
		return slices.DeleteFunc(slices.Clone(list), func(entry Range) bool { return slices.Contains(excluded, entry) })
	}
	isKept := make(map[Range]bool, len(list))
	for _, entry := range list {
		isKept[entry] = true
	}
	for _, entry := range excluded {
		delete(isKept, entry)
	}
	return slices.DeleteFunc(slices.Clone(list), func(entry Range) bool { return !isKept[entry] })
}

func isAbsent(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.Slice, reflect.String:
		return value.Len() == 0
	case reflect.Pointer, reflect.Struct:
		return value.IsZero()
	default:
		return false
	}
}

func (d *differ) formatField(field path, value reflect.Value) string {
	switch {
	case isAbsent(value), d.isZeroAbsent && value.IsZero():
		return ""
	case field[len(field)-1] == passwordKey:
		return Redacted
	default:
		return formatInline(value.Interface())
	}
}

// formatInline returns value as one line of YAML without secrets.
func formatInline(value any) string {
	switch value.(type) {
	case PrefixList, ASList:
		if list := reflect.ValueOf(value); list.Len() > maximumListedRanges {
			listed := list.Slice(0, maximumListedRanges).Interface()
			return formatInline(listed) + " and " + strconv.Itoa(list.Len()-maximumListedRanges) + " more"
		}
	}
	node, err := yamlfile.EncodeNode(value)
	if err != nil {
		return err.Error()
	}
	redactNode(node)
	if node.Kind != yaml.ScalarNode {
		node.Style = yaml.FlowStyle
	}
	text, err := yamlfile.Marshal(node)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(text))
}
