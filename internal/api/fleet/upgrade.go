package fleet

import (
	"context"
	"fmt"
	"slices"

	"nsfr/internal/api/upgrade"
	"nsfr/internal/chassis/fabric"
)

// Upgrade is the Change that replaces the executable. An origin is the digest of the previous one, which the router keeps.
type Upgrade struct {
	upgrade.Executable
}

// Plan implements Change. It copies the executable to the router.
func (u *Upgrade) Plan(ctx context.Context, router Target, origin string) (Plan, error) {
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
	return upgrade.Run(ctx, router.Client, u.Digest, origin, func(string) {})
}

// Keep implements Change.
func (*Upgrade) Keep(context.Context, Target, string) error { return nil }

// Undo implements Change.
func (u *Upgrade) Undo(ctx context.Context, router Target, origin string) error {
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
	case status.Running == origin && !slices.Contains(status.Stored, origin):
		return nil // The upgrade has not begun.
	}
	return upgrade.Run(ctx, router.Client, origin, origin, func(string) {})
}
