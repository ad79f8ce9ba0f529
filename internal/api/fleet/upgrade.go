package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"nsfr/internal/api/upgrade"
	"nsfr/internal/chassis/fabric"
)

// Upgrade is the Change that replaces the executable. An origin is the digest of the previous one, which the router keeps.
type Upgrade struct {
	upgrade.Executable

	// fileError is the result of checkFile.
	fileCheck sync.Once
	fileError error
	// supersededNames has the routers on which another upgrade or an installation has ended Apply.
	supersededNames sync.Map
}

// checkFile fails if the file has changed since the rollout began. The routers may still store its earlier content.
func (u *Upgrade) checkFile() error {
	u.fileCheck.Do(func() {
		current, err := upgrade.Open(u.Path)
		if u.fileError = err; err == nil && current.Digest != u.Digest {
			u.fileError = fmt.Errorf("%s has changed since the rollout began: it has the digest %.12s, expected %.12s",
				u.Path, current.Digest, u.Digest)
		}
	})
	return u.fileError
}

// Plan implements Change. It copies the executable to the router.
func (u *Upgrade) Plan(ctx context.Context, router Target, origin string) (Plan, error) {
	if err := u.checkFile(); err != nil {
		return Plan{}, err
	}
	plan, err := upgrade.Check(ctx, router.Client, u.Executable)
	switch {
	case err != nil || !plan.IsNeeded && origin == "":
		return Plan{}, err
	case origin == "" || plan.Origin != u.Digest:
		origin = plan.Origin
	}
	return Plan{Origin: origin, Summary: fmt.Sprintf("upgrade from %s to %s", plan.From, plan.To)}, nil
}

// Apply implements Change.
func (u *Upgrade) Apply(ctx context.Context, router Target, origin string) error {
	err := upgrade.Run(ctx, router.Client, u.Digest, origin, func(string) {})
	if errors.Is(err, upgrade.ErrSuperseded) {
		u.supersededNames.Store(router.Name, true)
	}
	return err
}

// Keep implements Change.
func (*Upgrade) Keep(context.Context, Target, string) error { return nil }

// Undo implements Change.
func (u *Upgrade) Undo(ctx context.Context, router Target, origin string) error {
	if _, isSuperseded := u.supersededNames.Load(router.Name); isSuperseded {
		return upgrade.ErrSuperseded
	}
	active, err := router.FindActive(ctx)
	if err != nil {
		return err
	}
	status, err := router.GetExecutableStatus(ctx, fabric.ProcessorMember(active.Slot))
	switch {
	case err != nil:
		return err
	case status.Running != u.Digest && status.Running != origin:
		return fmt.Errorf("it has since been upgraded to the executable %.12s", status.Running)
	case status.Digest != "" && status.Digest != u.Digest && status.Digest != origin:
		return upgrade.ErrSuperseded
	case status.Running == origin && !slices.Contains(status.Stored, origin):
		return nil // The upgrade has not begun.
	}
	return upgrade.Run(ctx, router.Client, origin, origin, func(string) {})
}
