package scenario

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
)

// source is the first element of a PATH. It reads one value of a fixed type for
// each part of a router that a target selects, keyed by the part's name.
type source struct {
	valueType reflect.Type
	read      func(context.Context, *runner.Router, runner.Target) (map[string]any, error)
}

var sources = map[string]source{
	"redundancy": newRouterSource(func(ctx context.Context, r *runner.Router) (api.Redundancy, error) {
		return r.Client.GetRedundancy(ctx)
	}),
	"bgp": newRouterSource(func(ctx context.Context, r *runner.Router) (api.BGPSummary, error) {
		return r.Client.GetBGPSummary(ctx)
	}),
	"isis": newRouterSource(func(ctx context.Context, r *runner.Router) (api.ISISDatabase, error) {
		return r.Client.GetISISDatabase(ctx)
	}),
	"usage":     newRouterSource(func(_ context.Context, r *runner.Router) (runner.Usage, error) { return r.MeasureUsage(), nil }),
	"processor": newProcessSource(runner.SelectProcessors, runner.Process.IsProcessor, (*api.Client).GetProcessorRedundancy),
	"card":      newProcessSource(runner.SelectCards, runner.Process.IsCard, (*api.Client).GetCardStatus),
	"session":   newPortSource(runner.Target.SelectSessions, readSession),
	"bfd":       newPortSource(runner.Target.SelectLinks, readBFDSession),
	"neighbor":  {reflect.TypeFor[emulator.Status](), readSpeakers},
}

func newRouterSource[T any](read func(context.Context, *runner.Router) (T, error)) source {
	return source{reflect.TypeFor[T](), func(ctx context.Context, router *runner.Router, _ runner.Target) (map[string]any, error) {
		value, err := read(ctx, router)
		return map[string]any{"": value}, err
	}}
}

func newProcessSource[T any](group string, isMember func(runner.Process) bool, read func(*api.Client, context.Context, int) (T, error)) source {
	return source{reflect.TypeFor[T](), func(ctx context.Context, router *runner.Router, target runner.Target) (map[string]any, error) {
		if _, parts := target.Split(); parts == "" {
			target = runner.Target("/" + group)
		}
		processes, err := target.SelectProcesses(ctx, router)
		values := map[string]any{}
		for _, process := range processes {
			if !isMember(process) {
				return nil, fmt.Errorf("%s is not one of the %s", process, group)
			}
			if values["/"+process.String()], err = read(router.Client, ctx, process.GetMember().Slot()); err != nil {
				break
			}
		}
		return values, err
	}}
}

func newPortSource[T any](
	selectPorts func(runner.Target, *topology.Router) ([]runner.Port, error),
	read func(context.Context, *runner.Router, runner.Port) (T, error),
) source {
	return source{reflect.TypeFor[T](), func(ctx context.Context, router *runner.Router, target runner.Target) (map[string]any, error) {
		ports, err := selectPorts(target, router.Router)
		values := map[string]any{}
		for _, port := range ports {
			if values["/"+port.Name], err = read(ctx, router, port); err != nil {
				break
			}
		}
		return values, err
	}}
}

func readSession(ctx context.Context, router *runner.Router, port runner.Port) (api.Neighbor, error) {
	return router.Client.GetNeighbor(ctx, router.GetPeerAddress(port))
}

func readBFDSession(ctx context.Context, router *runner.Router, port runner.Port) (api.BFDSession, error) {
	status, err := router.Client.GetCardStatus(ctx, port.Card)
	if err != nil {
		return api.BFDSession{}, err
	}
	for _, session := range status.BFDSessions {
		if session.Port == port.Name {
			return session, nil
		}
	}
	return api.BFDSession{}, fmt.Errorf("port %s has no BFD session", port.Name)
}

func readSpeakers(_ context.Context, router *runner.Router, target runner.Target) (map[string]any, error) {
	neighbors, err := target.SelectNeighbors(router.Router)
	values := map[string]any{}
	for _, neighbor := range neighbors {
		values["/"+neighbor.Port] = router.Speakers[slices.Index(router.Neighbors, neighbor)].GetStatus()
	}
	return values, err
}

// query is a parsed PATH: a source, then JSON field names and list selectors.
type query struct {
	path      string
	source    source
	selectors []selector
}

// selector maps a value to those that one element of a path selects in it.
type selector func(reflect.Value) []reflect.Value

func parseQuery(path string) (query, error) {
	elements := strings.Split(strings.ToLower(path), ".")
	parsed := query{path: path, source: sources[elements[0]]}
	current := parsed.source.valueType
	if current == nil {
		return parsed, fmt.Errorf("path %q does not start with one of %s", path, strings.Join(slices.Sorted(maps.Keys(sources)), ", "))
	}
	for _, element := range elements[1:] {
		next, nextType, err := parseSelector(current, element)
		if err != nil {
			return parsed, fmt.Errorf("path %q: %w", path, err)
		}
		parsed.selectors, current = append(parsed.selectors, next), nextType
	}
	return parsed, nil
}

func parseSelector(parent reflect.Type, element string) (selector, reflect.Type, error) {
	if parent.Kind() == reflect.Pointer {
		parent = parent.Elem()
	}
	if parent.Kind() == reflect.Slice {
		return parseListSelector(parent, element)
	}
	if parent.Kind() == reflect.Map {
		return func(value reflect.Value) []reflect.Value {
			if entry := value.MapIndex(reflect.ValueOf(element)); entry.IsValid() {
				return []reflect.Value{entry}
			}
			return []reflect.Value{reflect.Zero(parent.Elem())}
		}, parent.Elem(), nil
	}
	var names []string
	if parent.Kind() == reflect.Struct {
		for _, field := range reflect.VisibleFields(parent) {
			if name := getTagName(field, "json"); name == element {
				return func(value reflect.Value) []reflect.Value { return []reflect.Value{value.FieldByIndex(field.Index)} }, field.Type, nil
			} else if name != "" {
				names = append(names, name)
			}
		}
	}
	return nil, nil, fmt.Errorf("%q is not one of the fields %v", element, names)
}

func parseListSelector(list reflect.Type, element string) (selector, reflect.Type, error) {
	if element == "length" {
		return func(value reflect.Value) []reflect.Value { return []reflect.Value{reflect.ValueOf(value.Len())} }, reflect.TypeFor[int](), nil
	}
	if _, err := strconv.ParseUint(element, 10, 31); err != nil && element != "*" && element != "last" {
		return nil, nil, fmt.Errorf("%q follows a list and is not an index, last, length or *", element)
	}
	return func(value reflect.Value) (selected []reflect.Value) {
		for index := range value.Len() {
			if element == "*" || element == strconv.Itoa(index) || element == "last" && index == value.Len()-1 {
				selected = append(selected, value.Index(index))
			}
		}
		return selected
	}, list.Elem(), nil
}

// reading is one value of a query, as text. Owner is "ROUTER" or "ROUTER/PART".
type reading struct {
	owner, text string
}

func (q query) read(ctx context.Context, router *runner.Router, target runner.Target) ([]reading, error) {
	roots, err := q.source.read(ctx, router, target)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", router.Name, err)
	}
	var readings []reading
	for _, part := range slices.Sorted(maps.Keys(roots)) {
		values := []reflect.Value{reflect.ValueOf(roots[part])}
		for _, selectValues := range q.selectors {
			var selected []reflect.Value
			for _, value := range values {
				if value = reflect.Indirect(value); value.IsValid() {
					selected = append(selected, selectValues(value)...)
				}
			}
			values = selected
		}
		for _, value := range values {
			readings = append(readings, reading{owner: router.Name + part, text: formatValue(value.Interface())})
		}
	}
	if len(readings) == 0 {
		return nil, fmt.Errorf("%s has no %s", router.Name, q.path)
	}
	return readings, nil
}

// formatValue writes a time as seconds since the Unix epoch, and the zero time as 0.
func formatValue(value any) string {
	instant, isTime := value.(time.Time)
	switch {
	case !isTime:
		return fmt.Sprint(value)
	case instant.IsZero():
		return "0"
	default:
		return fmt.Sprintf("%.3f", float64(instant.UnixMilli())/1000)
	}
}
