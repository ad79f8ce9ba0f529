package consensus

import (
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
)

// Elections, learning and commits are tested in simulation_test.go.

func TestQuorumsIntersect(t *testing.T) {
	if quorums := GetQuorums(10); quorums != (Quorums{Majority: 6, Learning: 5, Boot: 7}) {
		t.Errorf("ten processes have the quorums %+v", quorums)
	}
	for count := fabric.ProcessorCount + 1; count <= fabric.ProcessorCount+fabric.MaximumCardCount; count++ {
		quorums := GetQuorums(count)
		badDiskCount := min(2, count/3)
		if 2*quorums.Majority <= count || quorums.Learning+quorums.Majority-1 <= count-1 ||
			quorums.Boot+quorums.Majority-badDiskCount <= count || quorums.Boot > count {
			t.Errorf("%d processes have the quorums %+v", count, quorums)
		}
	}
}

func TestCutOff(t *testing.T) {
	const all = fabric.MemberSet(0b11111111_11)
	for _, test := range []struct {
		name string
		// reachable is seen from card 0, and inService from processor 0 if it is active.
		reachable, inService fabric.MemberSet
		expected             bool
	}{
		{"both processors dead", 0b11111111_00, 0, false},
		{"alone", 0b00000001_00, 0, true},
		{"cut from the cards only", 0b00000001_11, all, true},
		{"half without a processor", 0b00001111_00, 0, true},
		{"half with a processor", 0b00001111_01, 0, false},
		{"most of the cards in service", 0b00000111_11, 0b00011111_11, false},
	} {
		machine := New(fabric.CardMember(0), all.Len(), 1, Record{})
		for member := range test.reachable.All() {
			var message Message
			if member == 0 && test.inService != 0 {
				message.Role, message.Epoch, message.Reachable = RoleActive, fabric.Epoch{Counter: 1}, test.inService
			}
			if member != machine.self {
				machine.Connect(member)
				machine.Receive(member, &message)
			}
		}
		if actual := machine.GetView().CutOff; actual != test.expected {
			t.Errorf("%s: CutOff is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestStandbyIsACandidateUnlessACardFollowsTheOtherProcessor(t *testing.T) {
	const memberCount = 5
	for _, isFollowed := range []bool{false, true} {
		machine := New(fabric.CardMember(0), memberCount, 1, Record{})
		machine.role = RoleVoter
		for _, member := range []fabric.Member{1, fabric.CardMember(1), fabric.CardMember(2)} {
			machine.Connect(member)
			// The standby has not noticed the loss of processor 0.
			machine.Receive(member, &Message{State: State{Role: RoleVoter, Record: Record{Epoch: fabric.Epoch{Counter: 1}}, HoldsConfig: member == 1, HasIncumbent: member == 1 || isFollowed}})
		}
		if actual := machine.GetView().HasCandidate; actual == isFollowed {
			t.Errorf("HasCandidate is %t, and the cards follow processor 0: %t", actual, isFollowed)
		}
	}
}

func TestReplacementOfTheActiveProcessorWaitsForALiveStandby(t *testing.T) {
	const memberCount, standbyTimeout = 5, 5 * HeartbeatTimeout
	for _, test := range []struct {
		capable fabric.MemberSet
		// lastSlot is 1 after a claim of the standby that has not won.
		lastSlot uint8
		expected time.Duration
	}{{0b01, 0, 0}, {0b11, 0, standbyTimeout}, {0b11, 1, standbyTimeout}} {
		capable, expected := test.capable, test.expected
		record := Record{Epoch: fabric.Epoch{Counter: 1, Slot: test.lastSlot}}
		record.Version.Snapshot.Revision = 1
		machine := New(0, memberCount, 1, record)
		machine.role = RoleVoter
		machine.SetSnapshots([]SnapshotID{record.Version.Snapshot})
		var now time.Duration
		for ; machine.role == RoleVoter && now < 2*standbyTimeout; now += HeartbeatInterval / 2 {
			for slot := range memberCount - fabric.ProcessorCount {
				if now == 0 {
					machine.Connect(fabric.CardMember(slot))
				}
				state := State{Role: RoleVoter, Record: record, Unbound: true, Capable: capable, StandbyTimeout: standbyTimeout}
				machine.Receive(fabric.CardMember(slot), &Message{State: state, Echo: Stamp{Incarnation: 1, Time: now}})
			}
			machine.Advance(now)
		}
		if now < expected || now > expected+HeartbeatTimeout {
			t.Errorf("with the capable processors %b the claim came after %s, expected %s", capable, now, expected)
		}
	}
}

// FuzzReceive passes each decodable message to a processor and to a card, as if
// all of their peers had sent it.
func FuzzReceive(f *testing.F) {
	unbound := Message{State: State{Role: RoleVoter, Unbound: true}, Echo: Stamp{Incarnation: 1, Time: HeartbeatTimeout}}
	voted := unbound
	voted.Epoch, voted.EpochDurable = fabric.Epoch{Counter: 1}, true
	f.Add(Encode(unbound), Encode(voted))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, self := range []fabric.Member{0, 2} {
			machine := New(self, 3, 1, Record{})
			machine.SetInitialSnapshot(SnapshotID{Revision: 1})
			machine.SetSnapshots([]SnapshotID{{Revision: 1}})
			peers := []fabric.Member{1, 2 - self}
			for _, member := range peers {
				machine.Connect(member)
			}
			for index, encoded := range [][]byte{first, first, first, first, first, second, second, first} {
				message, err := Decode[Message](encoded)
				if err != nil {
					return
				}
				previous := machine.GetState().Epoch
				machine.Receive(peers[index%len(peers)], &message)
				if machine.Advance(0); machine.GetState().Epoch.Compare(previous) < 0 {
					t.Fatalf("%s went back from epoch %s to %s", self, previous, machine.GetState().Epoch)
				}
			}
		}
	})
}

func TestUnreadInputPreventsATimeout(t *testing.T) {
	const starved, silent = fabric.Member(0), fabric.Member(1)
	machine := New(fabric.CardMember(0), 3, 1, Record{})
	machine.Connect(starved)
	machine.Connect(silent)
	var closed fabric.MemberSet
	for actions := machine.Advance(0); actions.Deadline < 3*HeartbeatTimeout; closed |= actions.Close {
		if machine.GetOverdue().Contains(starved) {
			machine.NoteInput(starved)
		}
		actions = machine.Advance(actions.Deadline)
	}
	if expected := fabric.MemberSet(0).With(silent); closed != expected {
		t.Errorf("timed out the members %b, expected %b", closed, expected)
	}
}

func TestAcknowledgmentNeedsTheVoteOfTheOtherProcessor(t *testing.T) {
	committed := Version{Epoch: fabric.Epoch{Counter: 3}, Snapshot: SnapshotID{Revision: 5}}
	superseded := Version{Epoch: fabric.Epoch{Counter: 2, Slot: 1}, Snapshot: SnapshotID{Revision: 5, Hash: [32]byte{1}}}
	for name, test := range map[string]struct {
		other                    State
		expectsStored, isFailure bool
	}{
		"stored":              {State{Record: Record{Version: committed}, VersionDurable: true, HoldsConfig: true}, true, false},
		"not fsynced":         {State{Record: Record{Version: committed}, HoldsConfig: true}, false, false},
		"without a snapshot":  {State{Record: Record{Version: committed}, VersionDurable: true}, false, false},
		"superseded proposal": {State{Record: Record{Version: superseded}, VersionDurable: true, HoldsConfig: true}, false, false},
		"stalled disk":        {State{Record: Record{Version: committed}, Health: Health{DiskStalled: true}}, false, true},
	} {
		machine := New(0, 10, 1, Record{Epoch: committed.Epoch, Version: committed})
		machine.config.committed = committed
		machine.SetSnapshots([]SnapshotID{committed.Snapshot})
		machine.Connect(1)
		machine.Receive(1, &Message{State: test.other})
		machine.Advance(0)
		if isStored, err := machine.CheckProcessorVotes(5); isStored != test.expectsStored || (err != nil) != test.isFailure {
			t.Errorf("%s: CheckProcessorVotes returns %t and %v", name, isStored, err)
		}
		machine.Disconnect(1)
		if isStored, err := machine.CheckProcessorVotes(5); isStored != test.expectsStored || (err == nil) != isStored {
			t.Errorf("%s: CheckProcessorVotes returns %t and %v after the loss of the other processor", name, isStored, err)
		}
	}
}
