package processor

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"testing"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil/simulation"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func (s *schedule) expectResetByCommit() {
	s.update(func() {
		for index := range s.neighbors {
			s.neighbors[index].expectHardReset(bgp.ConfigurationChange)
		}
	})
}

// killDuringCommit kills the active processor after it has given revision to the
// standby, and before it has applied it to any session.
func (s *schedule) killDuringCommit(t *testing.T, revision configstore.Config) {
	t.Helper()
	s.sendLayoutToStandby(t, revision)
	s.revision.Store(revision.Revision)
	s.killActive("kill", true)
}

func (s *schedule) sendLayoutToStandby(t *testing.T, revision configstore.Config) {
	t.Helper()
	a, standby := s.getActive(), s.processors[1-s.epoch.Slot]
	compiled, err := standby.compileConfig(revision)
	if err != nil {
		t.Fatal(err)
	}
	standby.applyRevision(revision)
	a.replication.SetLayout(assignLayout(compiled, a.programmer.GetDirectory(), nil).describe(), true)
	// The standby acknowledges this UPDATE, which changes no route, after the layout.
	last := a.getNeighbors()[getNeighborAddress(neighborCount-1, route.IPv4)]
	updateCount := last.peer.GetStatus().Received.UpdateCount
	s.update(func() { s.neighbors[neighborCount-1].queuePath(0) })
	s.settle(func(*active) error {
		if last.peer.GetStatus().Received.UpdateCount == updateCount || a.replication.GetProtection().UpdateLag > 0 {
			return errors.New("the standby has not applied the layout")
		}
		return nil
	})
}

func TestSuccessorResetsTheConnectionsThatPrecedeTheConfigOfItsTables(t *testing.T) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settle(s.checkConvergence)
		s.settle(s.checkProtection)
		s.shortensHoldTime.Store(true)
		s.killDuringCommit(t, s.formatConfig(2))
		s.expectResetByCommit()
		s.electStandby()
		s.settle(s.checkConvergence)
	}), 1, nil)
}

func TestSuccessorEndsTheSessionThatACommitWouldHaveEnded(t *testing.T) {
	addSetting := func(setting string) func([]byte) []byte {
		return func(text []byte) []byte {
			return bytes.Replace(text, []byte("as: 64501,"), []byte("as: 64501, "+setting+","), 1)
		}
	}
	for name, test := range map[string]struct {
		editConfig   func([]byte) []byte
		expectedCode bgp.ErrorCode
		expectedData []byte
	}{
		"removed neighbor":        {func(text []byte) []byte { return regexp.MustCompile(`.*as: 64501,.*\n`).ReplaceAll(text, nil) }, bgp.PeerDeconfigured, nil},
		"maximum_prefixes":        {addSetting("maximum_prefixes: 1"), bgp.MaximumPrefixesReached, []byte{0, 2, 1, 0, 0, 0, 1}},
		"maximum_attribute_bytes": {addSetting("maximum_attribute_bytes: 1"), bgp.OutOfResources, nil},
	} {
		t.Run(name, func(t *testing.T) {
			simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
				s.settle(s.checkConvergence)
				s.settle(s.checkProtection)
				revision, first := s.formatConfig(2), &s.neighbors[0]
				revision.Text = test.editConfig(revision.Text)
				s.killDuringCommit(t, revision)
				s.update(func() { first.expectHardReset(test.expectedCode, test.expectedData...) })
				s.electStandby()
				s.settle(func(*active) error {
					if first.expectedCease != nil {
						return fmt.Errorf("neighbor 0 has not received %s", test.expectedCode)
					}
					return nil
				})
			}), 1, nil)
		})
	}
}

func TestRemovedNeighborGetsItsCeaseAlthoughTheStandbyLags(t *testing.T) {
	for name, act := range map[string]func(*scriptedNeighbor){
		"new connection": (*scriptedNeighbor).disconnect,
		"UPDATE": func(n *scriptedNeighbor) {
			n.queuePath(0)
			n.flush(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
				s.settle(s.checkConvergence)
				s.settle(s.checkProtection)
				revision, first := s.formatConfig(2), &s.neighbors[0]
				revision.Text = regexp.MustCompile(`.*as: 64501,.*\n`).ReplaceAll(revision.Text, nil)
				s.sendLayoutToStandby(t, revision)
				s.fabric.pauseAfter(channel{service: fabric.ServiceReplication}, 0)
				s.update(func() { act(first) })
				if err := s.waitUntil(convergenceTimeout, s.checkProtectedLag); err != nil {
					t.Error(err)
				}
				s.revision.Store(revision.Revision)
				s.killActive("kill", true)
				s.update(func() { first.expectHardReset(bgp.PeerDeconfigured) })
				s.electStandby()
				s.settle(func(*active) error {
					if first.expectedCease != nil {
						return fmt.Errorf("neighbor 0 has not received %s", bgp.PeerDeconfigured)
					}
					return nil
				})
			}), 1, nil)
		})
	}
}

// checkProtectedLag requires that all sessions are protected, although the standby lacks an UPDATE.
func (s *schedule) checkProtectedLag() error {
	if s.getActive().replication.GetProtection().UpdateLag == 0 {
		return errors.New("the standby has every UPDATE")
	}
	return s.checkProtection(nil)
}
