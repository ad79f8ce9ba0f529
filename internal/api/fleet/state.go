package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/api"
	"nsfr/internal/platform/atomicfile"
)

const stateVersion = 1

// Phase is how far a rollout has got with one router.
type Phase string

// The phases. PhaseChanging is saved before the router is changed, so it includes an unknown outcome.
const (
	PhasePending    Phase = "pending"
	PhaseUnchanged  Phase = "unchanged"
	PhaseChanging   Phase = "changing"
	PhaseChanged    Phase = "changed"
	PhaseRolledBack Phase = "rolled back"
)

// Progress is the record of one router.
type Progress struct {
	Name  string `json:"name"`
	Phase Phase  `json:"phase"`
	// Problem says why the rollout has stopped at the router.
	Problem string `json:"problem,omitempty"`
	// Origin names the state to which Change.Undo returns the router, such as a revision.
	Origin string `json:"origin,omitempty"`
	// Baseline is the health in that state, and IsDisruptive is from the plan. Both are set in PhaseChanging.
	Baseline     *api.Health `json:"baseline,omitempty"`
	IsDisruptive bool        `json:"is_disruptive,omitempty"`
}

func (p *Progress) mayHaveChange() bool { return p.Phase == PhaseChanging || p.Phase == PhaseChanged }
func (p *Progress) isFinished() bool    { return p.Phase == PhaseUnchanged || p.Phase == PhaseChanged }

// Record is the stored state of a rollout. It holds no config text and no token.
type Record struct {
	Version   int       `json:"version"`
	StartedAt time.Time `json:"started_at"`
	Options   Options   `json:"options"`
	// One of Commit and Upgrade is the change.
	Commit  *Commit  `json:"commit,omitempty"`
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// IsReversed is set once a rollback has begun.
	IsReversed bool       `json:"is_reversed,omitempty"`
	Routers    []Progress `json:"routers"`
}

func (r *Record) getChange() Change {
	if r.Commit != nil {
		return r.Commit
	} else if r.Upgrade != nil {
		return r.Upgrade
	}
	return nil
}

// IsPartial reports whether the rollout has left only some of its routers changed.
func (r *Record) IsPartial() bool {
	return slices.ContainsFunc(r.Routers, func(p Progress) bool { return p.mayHaveChange() }) &&
		(r.IsReversed || slices.ContainsFunc(r.Routers, func(p Progress) bool { return !p.isFinished() }))
}

// CountPhases returns the number of routers in each phase.
func (r *Record) CountPhases() map[Phase]int {
	counts := map[Phase]int{}
	for _, progress := range r.Routers {
		counts[progress.Phase]++
	}
	return counts
}

// LoadRecord returns nil if there is no file at path.
func LoadRecord(path string) (*Record, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record := new(Record)
	if err := json.Unmarshal(content, record); err != nil {
		return nil, fmt.Errorf("%s is not the record of a rollout: %w", path, err)
	}
	if record.Version != stateVersion || record.getChange() == nil {
		return nil, fmt.Errorf("%s is not the record of a rollout in format version %d", path, stateVersion)
	}
	return record, nil
}

func (r *Record) save(path string) error {
	r.Version = stateVersion
	content, err := json.MarshalIndent(r, "", " ")
	if err == nil {
		err = atomicfile.Write(path, content)
	}
	if err != nil {
		return fmt.Errorf("cannot save the progress of the rollout: %w", err)
	}
	return nil
}

// LockRecord excludes other commands from the record at path until unlock is called or the process exits.
func LockRecord(path string) (unlock func(), err error) {
	file, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another command is running the rollout of %s: %w", path, err)
	}
	return func() { file.Close() }, nil
}
