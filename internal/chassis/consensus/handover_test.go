package consensus

import (
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
)

func advanceTo(machine *Machine, end time.Duration) {
	for now := machine.now; now < end; {
		now = min(machine.Advance(now).Deadline, end)
	}
	machine.Advance(end)
}

func TestCardIsReachableForASecondAfterItsHandoverButHasNoVote(t *testing.T) {
	card := fabric.CardMember(0)
	machine := New(fabric.ProcessorMember(0), 3, 1, Record{})
	machine.ReportHandover(card)
	advanceTo(machine, returnTimeout-1)
	if !machine.GetView().Reachable.Contains(card) || machine.hasMajority(firstRound, func(State) bool { return true }) {
		t.Errorf("the view is %+v, expected %s without a majority", machine.GetView(), card)
	}
	if advanceTo(machine, returnTimeout); machine.GetView().Reachable.Contains(card) {
		t.Errorf("%s is reachable after %s", card, returnTimeout)
	}
}

func TestSuccessorKeepsTheViewUntilALaterEpochOrATimeout(t *testing.T) {
	card, epoch := fabric.CardMember(0), fabric.Epoch{Counter: 3}
	inherited := View{Learned: true, Epoch: epoch, ProcessorLive: true, Reachable: processors.With(card)}
	for name, end := range map[string]func(*Machine){
		"timeout":     func(machine *Machine) { advanceTo(machine, returnTimeout) },
		"later epoch": func(machine *Machine) { machine.LearnRecord(Record{Epoch: fabric.Epoch{Counter: 4, Slot: 1}}) },
	} {
		machine := New(card, 3, 1, Record{})
		machine.LearnRecord(Record{Epoch: epoch})
		machine.InheritView(inherited)
		if advanceTo(machine, returnTimeout/2); machine.GetView() != inherited {
			t.Errorf("the view is %+v, expected %+v", machine.GetView(), inherited)
		}
		if end(machine); machine.GetView().ProcessorLive {
			t.Errorf("the processor is live after a %s", name)
		}
	}
}
