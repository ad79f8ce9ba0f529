package supervisor

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
)

var (
	modelHistoryID = redundancy.HistoryID{1}
	modelAddress   = netip.MustParseAddr("127.0.0.2")
	modelMachines  = config.Machines{Processor0: modelAddress, Processor1: modelAddress.Next(), Cards: modelAddress.Next().Next()}
)

// modelState is the disks of a router at one moment, and what it had acknowledged by then.
type modelState struct {
	disks        []redundancy.StoredVote
	acknowledged configstore.SnapshotID
	// timeline counts the starts from older copies.
	timeline int
}

// diskModel writes disks as elections, commits, restores and starts from older copies do.
type diskModel struct {
	*rand.Rand
	modelState
	t         *testing.T
	chassis   config.Chassis
	now       time.Time
	snapshots map[configstore.SnapshotID]configstore.Snapshot
	// copies has the state after each step, abandoned ones included.
	copies []modelState
}

func (m *diskModel) addSnapshot(snapshot configstore.Snapshot) configstore.SnapshotID {
	id, _, err := snapshot.Encode()
	if err != nil {
		m.t.Fatal(err)
	}
	m.snapshots[id] = snapshot
	return id
}

// descendsFrom compares whole entries, independently of redundancy.IsForked.
func (m *diskModel) descendsFrom(id, ancestorID configstore.SnapshotID) bool {
	return slices.Contains(m.snapshots[id].History, m.snapshots[ancestorID].GetLatest())
}

// drawMajority returns both processors and enough cards. The other cards lag.
func (m *diskModel) drawMajority() (members []int) {
	cardCount := consensus.GetQuorums(len(m.disks)).Majority - fabric.ProcessorCount
	if m.IntN(3) > 0 {
		cardCount = m.chassis.CardCount
	}
	for _, card := range m.Perm(m.chassis.CardCount)[:cardCount] {
		members = append(members, int(fabric.CardMember(card)))
	}
	return append(members, 0, 1)
}

func (m *diskModel) storeRecord(members []int, record consensus.Record) {
	m.now = m.now.Add(time.Second)
	for _, member := range members {
		disk := &m.disks[member]
		merged := disk.Vote.Merge(record)
		if merged.Version != disk.Vote.Version {
			disk.StoreTime = m.now.UnixNano()
		}
		disk.Vote, disk.FileTime = redundancy.Vote{HistoryID: modelHistoryID, Record: merged}, m.now.UnixNano()
		if fabric.Member(member).IsProcessor() {
			disk.Lineage = redundancy.GetLineage(m.snapshots[merged.Version.Snapshot])
		}
	}
}

// publishSnapshot stages id on both processors, and stores its version on members.
func (m *diskModel) publishSnapshot(id configstore.SnapshotID, members []int) {
	record := m.disks[0].Vote.Record
	for processor := range fabric.ProcessorCount {
		m.disks[processor].Snapshots = []configstore.SnapshotID{record.Version.Snapshot, id}
	}
	m.storeRecord(members, consensus.Record{Epoch: record.Epoch, Version: consensus.Version{Epoch: record.Epoch, Snapshot: id}})
}

// electProcessor has the highest version among voters committed in a new epoch.
func (m *diskModel) electProcessor(voters []int) {
	var record consensus.Record
	for _, member := range voters {
		record = record.Merge(m.disks[member].Vote.Record)
	}
	record.Epoch = fabric.Epoch{Counter: record.Epoch.Counter + 1, Slot: uint8(m.IntN(fabric.ProcessorCount))}
	record.Version.Epoch = record.Epoch
	m.storeRecord(append(voters, 0, 1), record)
}

func (m *diskModel) createSuccessor() configstore.SnapshotID {
	current := m.snapshots[m.disks[0].Vote.Version.Snapshot]
	next, _, err := current.Apply(configstore.Request{Text: fmt.Append(nil, m.Uint64())}, m.now)
	if err != nil {
		m.t.Fatal(err)
	}
	return m.addSnapshot(next)
}

func (m *diskModel) runStep() {
	m.disks = slices.Clone(m.disks)
	switch kind := m.IntN(10); {
	case kind < 3:
		m.electProcessor(m.drawMajority())
	case kind < 6:
		m.acknowledged = m.createSuccessor()
		m.publishSnapshot(m.acknowledged, m.drawMajority())
	case kind < 7: // The active processor dies after it has stored its own vote, and the standby is elected.
		m.publishSnapshot(m.createSuccessor(), []int{0})
		m.copies, m.disks = append(m.copies, m.modelState), slices.Clone(m.disks)
		voters := make([]int, len(m.disks)-1)
		for index := range voters {
			voters[index] = index + 1
		}
		m.electProcessor(voters)
	case kind < 8: // A backup is restored if it has the current revision.
		backup := m.copies[m.IntN(len(m.copies))].disks[1].Vote.Version.Snapshot
		if m.descendsFrom(backup, m.disks[0].Vote.Version.Snapshot) {
			m.acknowledged = backup
			m.publishSnapshot(backup, m.drawMajority())
		}
	default:
		older := m.copies[m.IntN(len(m.copies))]
		m.modelState = modelState{slices.Clone(older.disks), older.acknowledged, m.timeline + 1}
		m.electProcessor(m.Perm(len(m.disks)))
	}
	m.copies = append(m.copies, m.modelState)
}

func newDiskModel(t *testing.T, seed uint64, chassis config.Chassis) *diskModel {
	m := &diskModel{
		Rand: rand.New(rand.NewPCG(seed, 0)), t: t, chassis: chassis, now: time.Unix(1e9, 0).UTC(),
		snapshots: map[configstore.SnapshotID]configstore.Snapshot{},
	}
	m.disks = make([]redundancy.StoredVote, fabric.ProcessorCount+chassis.CardCount)
	m.acknowledged = m.addSnapshot(configstore.NewInitialSnapshot([]byte("startup")))
	m.storeRecord(m.Perm(len(m.disks)), consensus.Record{Epoch: fabric.Epoch{Counter: 1}})
	m.publishSnapshot(m.acknowledged, m.Perm(len(m.disks)))
	m.copies = []modelState{m.modelState}
	for range 4 + m.IntN(12) {
		m.runStep()
	}
	return m
}

type diskFault uint8

const (
	faultNone diskFault = iota
	faultOld
	faultEmpty
	faultSlow
	faultCount
)

// faultedRouter is a boot with one diskFault in each failure domain: a disk on one machine, or a machine of three.
type faultedRouter struct {
	*diskModel
	faults []diskFault
	counts [faultCount]int
	// answers lacks the slow disks, which are intact. lateAnswers has all.
	answers, lateAnswers diskAnswers
	// hasAbandonedDisk is set if an old one precedes a start from older copies, or has a version that was never committed.
	hasAbandonedDisk bool

	// started are the running processes, record is what they have merged, and held has their snapshots.
	started fabric.MemberSet
	record  consensus.Record
	held    []configstore.SnapshotID
}

func (m *diskModel) injectFaults(faults []diskFault) *faultedRouter {
	r := &faultedRouter{diskModel: m, faults: faults, answers: diskAnswers{}, lateAnswers: diskAnswers{}}
	for domain, fault := range faults {
		r.counts[fault]++
		members, older := []fabric.Member{fabric.Member(domain)}, m.copies[m.IntN(len(m.copies))]
		if m.chassis.HasMachines() {
			members = listLocalMembers(m.chassis, fabric.Machine(domain))
		}
		for _, member := range members {
			stored := m.disks[member]
			switch fault {
			case faultOld:
				stored = older.disks[member]
				isAncestor := older.timeline == m.timeline && m.descendsFrom(m.acknowledged, stored.Vote.Version.Snapshot)
				r.hasAbandonedDisk = r.hasAbandonedDisk || !isAncestor
			case faultEmpty:
				stored = redundancy.StoredVote{}
			case faultNone, faultSlow:
			}
			if r.lateAnswers[member] = stored; fault != faultSlow {
				r.answers[member] = stored
			}
		}
	}
	return r
}

// getReports returns what the supervisors of three machines would send.
func (r *faultedRouter) getReports(answers diskAnswers) (reports machineReports) {
	for member, stored := range answers {
		report := &reports[member.GetMachine()]
		if *report == nil {
			*report = &machineReport{Chassis: r.chassis, HistoryID: stored.Vote.HistoryID, Votes: diskAnswers{}}
		}
		(*report).Votes[member], (*report).Record = stored, (*report).Record.Merge(stored.Vote.Record)
	}
	return reports
}

// startProcesses starts each further process that may, if only answers are known. It returns the
// snapshot that an election would commit, or zero if no processor can be elected.
func (r *faultedRouter) startProcesses(answers diskAnswers) configstore.SnapshotID {
	survey, reports := newDiskSurvey(r.chassis), r.getReports(answers)
	survey.addAnswers(answers)
	for member, stored := range answers {
		var selection historySelection
		var err error
		if r.chassis.HasMachines() {
			selection, err = reports.chooseHistory(member.GetMachine())
		}
		result := survey.judgeVote(member, false)
		if r.started.Contains(member) || err != nil || result == verdictDisputed {
			continue
		}
		r.started, r.record, r.held = r.started.With(member), r.record.Merge(selection.knownRecord), append(r.held, stored.Snapshots...)
		if result != verdictDiverged {
			r.record = r.record.Merge(stored.Vote.Record)
		}
	}
	if r.started.Len() < survey.getQuorums().Boot || !slices.Contains(r.held, r.record.Version.Snapshot) {
		return configstore.SnapshotID{}
	}
	return r.record.Version.Snapshot
}

// checkBoot reports whether the faults are tolerated ones, for which it has checked the result.
func (r *faultedRouter) checkBoot(seed uint64) bool {
	quorums, badCount := consensus.GetQuorums(len(r.faults)), r.counts[faultOld]+r.counts[faultEmpty]
	isTolerated := badCount <= quorums.Boot-quorums.Learning
	hasProcessor := r.faults[0] == faultNone || r.faults[1] == faultNone
	// An intact processor's machine outweighs two that are old or empty, as long as it answers.
	if !isTolerated && (!r.chassis.HasMachines() || !hasProcessor || r.hasAbandonedDisk) {
		return false
	}
	var id configstore.SnapshotID
	for _, answers := range []diskAnswers{r.answers, r.lateAnswers} {
		if id = r.startProcesses(answers); !id.IsZero() && !r.descendsFrom(id, r.acknowledged) {
			r.t.Fatalf("seed %d: revision %d replaces the acknowledged %d with the faults %v",
				seed, id.Revision, r.acknowledged.Revision, r.faults)
		}
	}
	if id.IsZero() && (hasProcessor || r.faults[0] == faultSlow || r.faults[1] == faultSlow) {
		r.t.Fatalf("seed %d: no processor can be elected with the faults %v", seed, r.faults)
	}
	return true
}

// Processor 0 has failed just after it had stored its vote, and processor 1 has continued. No disk is bad.
func TestBootAfterInterruptedCommitNeedsNoThirdMachine(t *testing.T) {
	m := newDiskModel(t, 1, config.Chassis{CardCount: 8, Machines: modelMachines})
	m.electProcessor(m.Perm(len(m.disks)))
	committed := m.disks[0].Vote.Version.Snapshot
	m.publishSnapshot(m.createSuccessor(), []int{0})
	failedDisk := m.disks[0]
	m.electProcessor([]int{1, 2, 3, 4, 5, 6, 7, 8, 9})
	m.disks[0] = failedDisk
	router := m.injectFaults([]diskFault{faultNone, faultSlow, faultNone})
	if id := router.startProcesses(router.answers); id != committed {
		t.Errorf("%d processes boot with revision %d, expected %d", router.started.Len(), id.Revision, committed.Revision)
	}
}

// TestBootKeepsAcknowledgedCommit tries every subset of old, empty and slow disks after seeded histories. With eight
// cards on one machine it draws the subsets.
func TestBootKeepsAcknowledgedCommit(t *testing.T) {
	const maximumCombinationCount = 4096
	for _, test := range []struct {
		chassis   config.Chassis
		seedCount uint64
	}{
		{config.Chassis{CardCount: 1}, 500},
		{config.Chassis{CardCount: 2}, 200},
		{config.Chassis{CardCount: 4}, 30},
		{config.Chassis{CardCount: 8}, 20},
		{config.Chassis{CardCount: 1, Machines: modelMachines}, 300},
		{config.Chassis{CardCount: 3, Machines: modelMachines}, 200},
		{config.Chassis{CardCount: 8, Machines: modelMachines}, 100},
	} {
		faultsLength := fabric.ProcessorCount + test.chassis.CardCount
		if test.chassis.HasMachines() {
			faultsLength = int(fabric.MachineCount)
		}
		t.Run(fmt.Sprintf("%d cards in %d failure domains", test.chassis.CardCount, faultsLength), func(t *testing.T) {
			t.Parallel()
			combinationCount, checkedCount := 1<<(2*faultsLength), 0
			for seed := range test.seedCount {
				model, faults := newDiskModel(t, seed, test.chassis), make([]diskFault, faultsLength)
				for combination := range min(combinationCount, maximumCombinationCount) {
					for domain := range faults {
						faults[domain] = diskFault(combination>>(2*domain)) % faultCount
						if combinationCount > maximumCombinationCount {
							faults[domain] = diskFault(model.IntN(int(faultCount)) * model.IntN(2))
						}
					}
					if model.injectFaults(faults).checkBoot(seed) {
						checkedCount++
					}
				}
			}
			t.Logf("checked %d boots", checkedCount)
		})
	}
}
