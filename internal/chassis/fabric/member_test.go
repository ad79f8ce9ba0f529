package fabric

import (
	"slices"
	"testing"
)

func TestParseMember(t *testing.T) {
	for name, expected := range map[string]Member{"processor-0": 0, "Processor-1": 1, "card-0": 2, "CARD-61": 63} {
		if member, err := ParseMember(name); err != nil || member != expected {
			t.Errorf("%q is %s with error %v, expected %s", name, member, err, expected)
		}
	}
	for _, name := range []string{"", "processor-2", "card-62", "card--1", "card", "supervisor-0"} {
		if member, err := ParseMember(name); err == nil {
			t.Errorf("%q is %s, expected an error", name, member)
		}
	}
}

func TestMemberSetIteratesInOrder(t *testing.T) {
	set := MemberSet(0).With(63).With(0).With(9)
	if members := slices.Collect(set.All()); !slices.Equal(members, []Member{0, 9, 63}) || set.Len() != 3 || set.Contains(1) {
		t.Errorf("set has the members %v", members)
	}
}
