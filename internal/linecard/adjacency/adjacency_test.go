package adjacency

import (
	"encoding/json"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

func newConfig(system isis.SystemID) Config {
	return Config{
		SystemID: system, CircuitID: uint32(10 * system), Key: "secret",
		HelloInterval: 3 * time.Second, HoldTime: 30 * time.Second, PaddedSize: 1497,
		Addressing: isis.Addressing{
			Areas: []isis.Area{{0x49}}, Families: route.FamilySet{true, true},
			Addresses: []netip.Addr{
				netip.AddrFrom4([4]byte{10, 0, 0, byte(system)}), netip.AddrFrom16([16]byte{0xfe, 0x80, 15: byte(system)}),
			},
		},
	}
}

// pair is two machines on one link.
type pair struct {
	t             *testing.T
	now           time.Time
	local, remote *Machine
	// drops decides which hellos are lost.
	drops func(sender *Machine, hello []byte) bool
	// sent holds the hellos of local.
	sent []*isis.Hello
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, now: time.Unix(1e9, 0).UTC(), drops: func(*Machine, []byte) bool { return false }}
	p.local, p.remote = Restore(newConfig(1), State{Link: LinkUp}), Restore(newConfig(2), State{Link: LinkUp})
	return p
}

func newEstablishedPair(t *testing.T) *pair {
	p := newPair(t)
	p.runFor(50 * time.Millisecond)
	p.expectStates(isis.Up, isis.Up)
	return p
}

// runFor calls Advance only after a hello and at the deadlines.
func (p *pair) runFor(duration time.Duration) {
	end := p.now.Add(duration)
	for {
		next := end.Add(1)
		for _, ends := range [][2]*Machine{{p.local, p.remote}, {p.remote, p.local}} {
			hello, deadline := ends[0].Advance(p.now)
			if hello != nil && ends[0] == p.local {
				pdu, _ := isis.Decode(hello, "")
				p.sent = append(p.sent, pdu.(*isis.Hello))
			}
			if hello != nil && !p.drops(ends[0], hello) {
				ends[1].Receive(hello, p.now)
				deadline = p.now
			}
			if !deadline.IsZero() && deadline.Before(next) {
				next = deadline
			}
		}
		if next.After(end) {
			p.now = end
			return
		}
		p.now = next
	}
}

func (p *pair) expectStates(local, remote isis.State) {
	p.t.Helper()
	if p.local.GetAdjacency().State != local || p.remote.GetAdjacency().State != remote {
		p.t.Fatalf("states %+v and %+v, expected %s and %s", p.local.GetState(), p.remote.GetState(), local, remote)
	}
}

func TestHandshakeLearnsTheNeighborAndThenSendsOnlyPeriodicHellos(t *testing.T) {
	p := newEstablishedPair(t)
	p.sent = nil
	p.runFor(time.Hour)
	expected := isis.Adjacency{
		State: isis.Up, Neighbor: 2, Generation: 1, Families: route.FamilySet{true, true}, Addresses: [2]netip.Addr(newConfig(2).Addresses),
	}
	if actual := p.local.GetAdjacency(); actual != expected || len(p.sent) < 1200 || len(p.sent) > 1600 {
		t.Errorf("adjacency %+v after %d hellos, expected %+v after 1,200 to 1,600", actual, len(p.sent), expected)
	}
}

func TestStateTableOfRFC5303(t *testing.T) {
	const down, initializing, up = isis.Down, isis.Initializing, isis.Up
	table := [][]isis.State{down: {initializing, up, down}, initializing: {initializing, up, up}, up: {initializing, up, up}}
	for current, row := range table {
		for received, expected := range row {
			machine := Restore(newConfig(1), State{Link: LinkUp, Adjacency: isis.Adjacency{State: isis.State(current), Neighbor: 2}})
			hello := isis.Hello{Source: 2, HoldTime: 9, Addressing: newConfig(2).Addressing}
			hello.ThreeWay = &isis.ThreeWay{State: isis.State(received)}
			machine.Receive(hello.Encode("secret", 0), time.Unix(1, 0))
			if actual := machine.GetAdjacency().State; actual != expected {
				t.Errorf("%s receives %s: %s, expected %s", isis.State(current), isis.State(received), actual, expected)
			}
		}
	}
}

func TestInvalidHellosAreCountedAndChangeNothing(t *testing.T) {
	p := newEstablishedPair(t)
	before := p.local.GetAdjacency()
	encode := func(source isis.SystemID, threeWay isis.ThreeWay, key string) []byte {
		return (&isis.Hello{Source: source, HoldTime: 9, Addressing: newConfig(2).Addressing, ThreeWay: &threeWay}).Encode(key, 0)
	}
	for _, data := range [][]byte{
		nil,
		encode(2, isis.ThreeWay{}, "secret")[:30],
		encode(2, isis.ThreeWay{}, "other"),
		encode(1, isis.ThreeWay{}, "secret"),
		encode(2, isis.ThreeWay{HasCircuitID: true, HasNeighbor: true, Neighbor: 3}, "secret"),
		encode(2, isis.ThreeWay{HasCircuitID: true, HasNeighbor: true, Neighbor: 1, HasNeighborCircuitID: true}, "secret"),
	} {
		p.local.Receive(data, p.now)
	}
	expected := isis.DropCounters{Malformed: 2, Authentication: 1, Rejected: 3}
	if state := p.local.GetState(); state.Adjacency != before || state.Drops != expected {
		t.Errorf("state %+v, expected %+v with %+v", state, before, expected)
	}
}

func TestOnlyAnAdjacencyPassesPDUsToTheProcessor(t *testing.T) {
	p, psnp := newPair(t), (&isis.SNP{Source: 2}).Encode("secret")
	isPassedEarly := p.local.Receive(psnp, p.now)
	p.runFor(time.Second)
	if isPassedEarly || !p.local.Receive(psnp, p.now) {
		t.Error("a PSNP must pass exactly while the adjacency is Up")
	}
}

func TestOneWayLinkAndSmallerMTUFormNoAdjacency(t *testing.T) {
	p := newPair(t)
	p.drops = func(sender *Machine, hello []byte) bool { return sender == p.local && len(hello) > 1400 }
	p.runFor(time.Minute)
	p.expectStates(isis.Initializing, isis.Down)
}

func TestHoldTimerEndsTheAdjacency(t *testing.T) {
	p := newEstablishedPair(t)
	p.drops = func(*Machine, []byte) bool { return true }
	p.runFor(29 * time.Second)
	p.expectStates(isis.Up, isis.Up)
	p.runFor(time.Second)
	p.expectStates(isis.Down, isis.Down)
}

// A neighbor that keeps echoing the old circuit ID would leave the adjacency one-sided.
func TestRestartWithAnotherCircuitIDRecovers(t *testing.T) {
	p := newEstablishedPair(t)
	config := newConfig(2)
	config.CircuitID++
	p.remote = Restore(config, State{Link: LinkUp})
	p.runFor(50 * time.Millisecond)
	p.expectStates(isis.Up, isis.Up)
	if echoed := p.sent[len(p.sent)-1].ThreeWay.NeighborCircuitID; echoed != config.CircuitID || p.local.GetAdjacency().Generation != 2 {
		t.Errorf("echoed circuit %d in %+v, expected %d in generation 2", echoed, p.local.GetAdjacency(), config.CircuitID)
	}
}

func TestTakeoverCommitAndHandoverKeepTheAdjacency(t *testing.T) {
	p := newEstablishedPair(t)
	p.local.SetGraceDeadline(p.now.Add(2*time.Minute), p.now)
	p.runFor(119 * time.Second)
	p.local.SetGraceDeadline(time.Time{}, p.now)
	config := newConfig(1)
	config.HoldTime = time.Minute
	p.local.Configure(config, p.now)
	p.runFor(time.Minute)

	var state State
	data, _ := json.Marshal(p.local.GetState())
	if err := json.Unmarshal(data, &state); err != nil || !reflect.DeepEqual(state, p.local.GetState()) {
		t.Fatalf("decoded %+v, %v, expected %+v", state, err, p.local.GetState())
	}
	p.local = Restore(config, state)
	p.runFor(5 * time.Minute)
	p.expectStates(isis.Up, isis.Up)
	if local, remote := p.local.GetAdjacency().Generation, p.remote.GetAdjacency().Generation; local != 1 || remote != 1 {
		t.Errorf("generations %d and %d, expected 1", local, remote)
	}
}

func TestNeighborThatIgnoresStateDownExpiresWithinASecondOfTheGracePeriod(t *testing.T) {
	for _, gracePeriod := range []time.Duration{2 * time.Second, 10500 * time.Millisecond, 2 * time.Minute} {
		p := newEstablishedPair(t)
		p.drops = func(sender *Machine, _ []byte) bool {
			return sender == p.local && sender.GetAdjacency().State == isis.Down
		}
		p.local.SetGraceDeadline(p.now.Add(gracePeriod), p.now)
		p.runFor(gracePeriod - time.Millisecond)
		p.expectStates(isis.Up, isis.Up)
		p.sent = nil
		p.runFor(time.Second)
		p.expectStates(isis.Down, isis.Down)
		p.runFor(time.Minute)
		if len(p.sent) != 1 || p.sent[0].ThreeWay.State != isis.Down || p.sent[0].HoldTime != 1 {
			t.Errorf("sent %+v after the deadline, expected one hello with Down and hold time 1", p.sent)
		}
	}
}

func TestNoAdjacencyFormsWithoutAProcessor(t *testing.T) {
	p := newPair(t)
	p.local.SetGraceDeadline(p.now.Add(2*time.Minute), p.now)
	p.runFor(time.Minute)
	p.expectStates(isis.Down, isis.Initializing)
	p.local.SetGraceDeadline(time.Time{}, p.now)
	p.runFor(50 * time.Millisecond)
	p.expectStates(isis.Up, isis.Up)
}

// Hellos can pass where BFD fails, and a neighbor can fall back to Initializing meanwhile.
func TestAdjacencyIsUnusableUntilBFDIsUpAgain(t *testing.T) {
	p := newEstablishedPair(t)
	p.local.SetLink(LinkFailed, p.now)
	p.expectStates(isis.Down, isis.Up)
	for range 2 {
		p.runFor(time.Minute)
		if p.local.GetAdjacency().IsUsable() {
			t.Fatal("the adjacency is usable while BFD is Down")
		}
		p.remote = Restore(newConfig(2), State{Link: LinkUp})
	}
	p.runFor(time.Second)
	generation := p.local.GetAdjacency().Generation
	for _, link := range []Link{LinkHeldDown, LinkUp} {
		p.local.SetLink(link, p.now)
		actual := p.local.GetAdjacency()
		if !actual.IsUsable() || actual.IsHeldDown != (link == LinkHeldDown) || actual.Generation != generation {
			t.Errorf("adjacency %+v on link %d", actual, link)
		}
	}
}

func TestPortThatIsDownSendsNothing(t *testing.T) {
	p := newEstablishedPair(t)
	p.local.SetLink(LinkDown, p.now)
	p.sent = nil
	p.runFor(time.Minute)
	p.expectStates(isis.Down, isis.Down)
	if len(p.sent) > 0 {
		t.Errorf("sent %+v", p.sent)
	}
}

func TestHandshakeThatHasBegunSurvivesTheLossOfTheProcessor(t *testing.T) {
	p := newPair(t)
	hello, _ := p.remote.Advance(p.now)
	p.local.Receive(hello, p.now)
	p.expectStates(isis.Initializing, isis.Down)
	p.local.SetGraceDeadline(p.now.Add(time.Minute), p.now)
	p.runFor(time.Second)
	p.expectStates(isis.Up, isis.Up)
}
