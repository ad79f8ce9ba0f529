package linecard

import (
	"encoding"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/linecard/handover"
	"nsfr/internal/linecard/relay"
	"nsfr/internal/platform/binarycodec"
)

var updatesFormat = flag.Bool("update-handover-format", false, "rewrite the file of TestHandoverFormatKeepsItsFields")

// componentFields has the fields of the components that a handover does not copy as a whole: first those that
// it exports, and after the semicolon those that a successor opens, derives or does not need.
var componentFields = map[reflect.Type]string{
	reflect.TypeFor[card](): `replica server relay node circuits view settings devices anchors ports availability portStates fastPath;
		slot logger endpoint interfaces onEthernet kernelRoutesDue setStandbyTimeout startSuccessor stopFastPath lifetime
		handoverMutex handedOver isSynchronized wakeup mutex applied`,
	reflect.TypeFor[fastPath](): `plane engine links; loop heartbeats heartbeatLoop cutCards changed stopped nextBFDCycle
		isBFDCycleRequested`,
	reflect.TypeFor[circuits](): `byPort; mutex processorLostAt startTunnel`,
	reflect.TypeFor[relay.Relay](): `rejectedCount neighbors histories connections ended listeners handoffs;
		startTime
		endpoint logger revocationCount inputClock isLiveElsewhere succession lastInputTime inputBandwidth listRemovals mutex term
		anchoredElsewhere changed held releaser`,
	reflect.TypeFor[cardlink.Server](): `ports rejectedCount settings settingsDigest journal;
		options portsChanged pdus portChangeTime isAttached sequence mutex epoch live changed current stream transfer hasCandidate
		attachedEpoch expiryTimer filterTimer isExpiryOutdated pauses loss takeoverDeadline candidateDeadline releaser`,
	reflect.TypeFor[fib.Replica](): `table directory records position changeCount expiredCount nextHopChangeCount expiryLog changeLogs;
		mutex published builtTable nextHops nextHopsChanged dynamic dynamicChanged releaser neighborPorts basePorts
		expired getSentSequences`,
	reflect.TypeFor[dataplane.Plane](): `fabricConn dropCounts localPorts sockets deletedDevices devices neighbors;
		options authenticator table forwarder monitor pdus mutex ports watched reachable dead socketDropCounts echoWriters ethernet
		attachedHosts localAddresses isLocal`,
	reflect.TypeFor[bfd.Engine](): `sessions key unconnected; requestCycle active exchange cycleState mutex isSuspended`,
}

func TestHandoverAccountsForEveryField(t *testing.T) {
	for component, text := range componentFields {
		names := strings.Fields(strings.ReplaceAll(text, ";", ""))
		for field := range component.Fields() {
			if !slices.Contains(names, field.Name) {
				t.Errorf("%s.%s is new: export it if a successor needs it, and list it in componentFields", component, field.Name)
			}
		}
	}
}

// describeFormat adds a line for each field that an encoding of t has. path leads to t from a message.
func describeFormat(lines []string, path string, t reflect.Type) []string {
	switch {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.BinaryAppender]()) || t.PkgPath() == "bytes":
		return append(lines, path+" "+t.Name())
	case t.Kind() == reflect.Struct:
		for field := range t.Fields() {
			if binarycodec.IsStateField(field) {
				lines = describeFormat(lines, path+"."+field.Name, field.Type)
			}
		}
		return lines
	case t.Kind() == reflect.Map:
		return describeFormat(describeFormat(lines, path+"(key)", t.Key()), path+"(value)", t.Elem())
	case t.Kind() == reflect.Array:
		return describeFormat(lines, fmt.Sprintf("%s[%d]", path, t.Len()), t.Elem())
	case t.Kind() == reflect.Slice:
		return describeFormat(lines, path+"[]", t.Elem())
	case t.Kind() == reflect.Pointer:
		return describeFormat(lines, path+"*", t.Elem())
	}
	return append(lines, path+" "+t.Kind().String())
}

func describeMessage[T any](name string) []string {
	binarycodec.AppendState(nil, new(T)) // It panics if a field cannot be copied, and lacks the tag handover:"-".
	return describeFormat(nil, name, reflect.TypeFor[T]())
}

// A field is found by its name, so one that is renamed or changes its type would be lost between two releases.
func TestHandoverFormatKeepsItsFields(t *testing.T) {
	lines := slices.Concat(describeMessage[handoverUpdate]("update"), describeMessage[bfd.EngineState]("bfd"),
		describeMessage[dataplane.Counters]("counters"))
	path := fmt.Sprintf("testdata/handover-%d.txt", handover.Version)
	if *updatesFormat {
		if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); !slices.Contains(lines, line) {
			t.Errorf("the format has lost %q: see handover.Version, and run the test with -update-handover-format", line)
		}
	}
}
