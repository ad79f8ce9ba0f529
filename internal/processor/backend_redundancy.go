package processor

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
)

func (p *processor) GetRole() api.ProcessorRole {
	return p.describeRole(p.node.GetStatus())
}

func (p *processor) ConfirmEpoch(ctx context.Context) error {
	if p.active.Load() == nil {
		return nil
	}
	return convertError(p.node.ConfirmEpoch(ctx))
}

func (p *processor) describeRole(status redundancy.Status) api.ProcessorRole {
	role := convertRole(status.Role)
	if role == api.RoleActive && p.active.Load() == nil {
		role = api.RoleStarting
	}
	return api.ProcessorRole{Slot: p.slot, Role: role, Epoch: status.Epoch}
}

func convertRole(role string) api.Role {
	switch role {
	case "active":
		return api.RoleActive
	case "standby", "candidate":
		return api.RoleStandby
	case "unreachable":
		return api.RoleUnreachable
	default:
		return api.RoleStarting
	}
}

func (p *processor) GetRedundancy(context.Context) (api.Redundancy, error) {
	return p.describeRedundancy(p.node.GetStatus()), nil
}

func (p *processor) describeRedundancy(status redundancy.Status) api.Redundancy {
	role := p.describeRole(status)
	if role.Role == api.RoleStarting {
		status.SwitchoverError, status.NonstopRoutingReady = cmp.Or(status.SwitchoverError, errors.New("this processor is still starting")), false
	}
	result := api.Redundancy{
		FabricProtocol:      p.endpoint.GetCommonVersion(),
		ProcessorRole:       role,
		PeerRole:            convertRole(status.Members[fabric.ProcessorMember(1-p.slot)].Role),
		ConfigRevision:      status.ConfigRevision,
		StandbySynchronized: status.StandbyReady,
		Ready:               status.SwitchoverError == nil,
		SupervisorLost:      p.checkSupervisor() != nil,
		Restore:             status.Restore,
		CheckpointLag:       status.CheckpointLag,
		NonstopRouting:      status.Protection.Enabled,
		NonstopRoutingReady: status.NonstopRoutingReady && status.Role == "active" && !errors.Is(status.SwitchoverError, errNotRouting),
	}
	result.SilenceTimeoutSeconds = status.SilenceTimeout.Seconds()
	if !result.Ready {
		result.Reason = status.SwitchoverError.Error()
	}
	for _, session := range status.Protection.Unprotected {
		result.UnprotectedSessions = append(result.UnprotectedSessions, api.UnprotectedSession(session))
	}
	for slot, card := range status.Members[fabric.ProcessorCount:] {
		result.Cards = append(result.Cards, api.CardState{Slot: slot, Reachable: card.Reachable})
	}
	result.Switchovers = describeSwitchovers(status.Switchovers)
	active := p.active.Load()
	if active == nil {
		return result
	}
	cards, sequence := active.programmer.GetCards(), active.programmer.GetStatus().Position.Sequence
	for slot, card := range cards {
		result.Cards[slot].Synchronized, result.Cards[slot].FIBLag = card.Synchronized, sequence-card.Sequence
	}
	if result.NonstopRouting {
		result.CheckpointLag = active.replication.GetProtection().UpdateLag
	}
	result.Recovery = active.takeover.getStatus()
	return result
}

func describeSwitchovers(records []redundancy.Switchover) (switchovers []api.Switchover) {
	for index, record := range records {
		switchover := api.Switchover{
			Time: record.Time, Epoch: record.Epoch, Cause: record.Cause, VacancySeconds: record.Vacancy.Seconds(),
			Failure:           record.Cause != consensus.CauseStart.String() && record.Cause != consensus.CausePlanned.String(),
			Needless:          record.Needless,
			ContinuedSessions: slices.Clone(record.Sessions.Continued),
			RestartedSessions: slices.Clone(record.Sessions.Restarted),
			ResetSessions:     slices.Clone(record.Sessions.Reset),
		}
		if record.RecoveryDuration > 0 {
			switchover.DurationSeconds = (record.Vacancy + record.RecoveryDuration).Seconds()
		}
		if index > 0 && record.Cause == consensus.CauseResigned.String() {
			switchover.Detail = records[index-1].ResignationReason
		}
		switchovers = append(switchovers, switchover)
	}
	return switchovers
}

func (p *processor) ForceSwitchover(ctx context.Context) error {
	_, err := p.node.Switchover(ctx, true)
	return convertError(err)
}

func (p *processor) Switchover(ctx context.Context) error {
	_, err := p.node.Switchover(ctx, false)
	return convertError(err)
}

// convertError gives an error of the redundancy node its API code.
func convertError(err error) error {
	for _, mapping := range []struct {
		cause error
		code  *api.Error
	}{
		{redundancy.ErrOutcomeUnknown, api.ErrOutcomeUnknown},
		{redundancy.ErrNotActive, api.ErrNotActive},
		{configstore.ErrUnknownRevision, api.ErrNotFound},
		{configstore.ErrConflict, api.ErrConflict},
		{redundancy.ErrRefused, api.ErrRefused},
	} {
		if errors.Is(err, mapping.cause) {
			return api.Errorf(mapping.code, "%v", err)
		}
	}
	return err
}
