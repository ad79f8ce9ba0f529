package processor

import (
	"context"
	"fmt"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/processor/session"
)

func (p *processor) ParseConfig(name string, text []byte) (*config.Router, error) {
	return p.parsed.Parse(name, text)
}

// checkRestore applies the rules of a rollback to the text of a backup.
func (p *processor) checkRestore(current, backup []byte) error {
	before, err := p.ParseConfig("committed config", current)
	if err != nil {
		return err
	}
	after, err := p.ParseConfig("backup", backup)
	if err != nil {
		return err
	}
	return config.CheckCommit(before, after)
}

func (p *processor) ListLimitResets(candidate *config.Router) (resets []config.Reset) {
	active, err := p.getActive()
	if err != nil {
		return nil
	}
	for _, configured := range candidate.Neighbors {
		neighbor := active.getNeighbors()[configured.Address]
		if neighbor == nil || !slices.Contains([]session.State{session.StateEstablished, session.StateRestarting}, neighbor.peer.GetStatus().State) {
			continue
		}
		if limits := configured.MaximumPrefixes; neighbor.routes.CheckMaximumPrefixes(limits) != nil {
			reason := fmt.Sprintf("received routes exceed maximum_prefixes %d", limits.IPv4)
			if limits.IPv6 != limits.IPv4 {
				reason += fmt.Sprintf(" in ipv4 or %d in ipv6", limits.IPv6)
			}
			resets = append(resets, config.Reset{Neighbor: configured.Address, Reason: reason})
		} else if neighbor.routes.GetCounters().AttributeBytes > configured.MaximumAttributeBytes {
			reason := fmt.Sprintf("received attributes exceed maximum_attribute_bytes %d", configured.MaximumAttributeBytes)
			resets = append(resets, config.Reset{Neighbor: configured.Address, Reason: reason})
		}
	}
	return resets
}

func (p *processor) GetConfig(ctx context.Context, revision uint64) (api.Config, error) {
	var stored configstore.Config
	var err error
	if revision == 0 {
		stored, err = p.node.ReadConfig(ctx)
	} else {
		stored, err = p.node.GetRevision(ctx, revision)
	}
	return api.Config{Revision: describeRevision(stored.Entry, p.node.GetStatus()), Text: string(stored.Text)}, convertError(err)
}

func (p *processor) GetConfigHistory(ctx context.Context) ([]api.Revision, error) {
	entries, err := p.node.GetHistory(ctx)
	status := p.node.GetStatus()
	history := make([]api.Revision, len(entries))
	for index, entry := range entries {
		history[index] = describeRevision(entry, status)
	}
	return history, convertError(err)
}

func (p *processor) FindCommit(ctx context.Context, request api.PlannedCommit) (api.Revision, bool, error) {
	entry, found, err := p.node.FindAttempt(ctx, convertCommit(request))
	return describeRevision(entry, p.node.GetStatus()), found, convertError(err)
}

func (p *processor) WaitUntilStored(ctx context.Context, revision uint64) error {
	return convertError(p.node.WaitUntilStored(ctx, revision))
}

func (p *processor) Commit(ctx context.Context, request api.PlannedCommit) (api.Revision, error) {
	converted := convertCommit(request)
	if err := p.checkProtocolVersion(converted.Text); err != nil {
		return api.Revision{}, err
	}
	if len(converted.Text) >= redundancy.LargeTextSize {
		go p.prepareRevision(configstore.Config{Text: converted.Text})
	}
	return p.commit(ctx, converted)
}

// checkProtocolVersion refuses a config that a process of an earlier release could not run.
func (p *processor) checkProtocolVersion(text []byte) error {
	version := p.endpoint.GetCommonVersion()
	if version == fabric.GetOwnVersions().Newest {
		return nil
	}
	candidate, err := p.ParseConfig("candidate", text)
	if err == nil {
		err = fabric.CheckSettings(candidate, version)
	}
	if err != nil {
		return api.Errorf(api.ErrRefused, "the upgrade of all processes must finish first: %v", err)
	}
	return nil
}

func convertCommit(request api.PlannedCommit) configstore.Request {
	return configstore.Request{
		RequestID:        request.RequestID,
		Hash:             request.Hash,
		Text:             []byte(request.Text),
		BaseRevision:     request.BaseRevision,
		ExpectedRevision: request.ExpectedRevision,
		Comment:          addUserTrailer(request.Comment, request.User),
		ConfirmTimeout:   request.GetConfirmTimeout(),
	}
}

func (p *processor) ConfirmRevision(ctx context.Context, requestID string, revision uint64) (api.Revision, error) {
	comment := addUserTrailer(fmt.Sprintf("confirm revision %d", revision), api.GetUser(ctx))
	return p.commit(ctx, configstore.Request{RequestID: requestID, ConfirmOnly: true, ExpectedRevision: revision, Comment: comment})
}

func (p *processor) commit(ctx context.Context, request configstore.Request) (api.Revision, error) {
	result, err := p.node.Commit(ctx, request)
	return describeRevision(result.Entry, p.node.GetStatus()), convertError(err)
}

// describeRevision reports the current epoch, because each epoch commits the
// whole history again.
func describeRevision(entry configstore.Entry, status redundancy.Status) api.Revision {
	revision := api.Revision{Revision: entry.Revision, Epoch: status.Epoch, Time: entry.Time, RequestID: entry.RequestID}
	revision.Comment, revision.User = cutUserTrailer(entry.Comment)
	if status.Confirmation != nil && status.ConfigRevision == entry.Revision {
		revision.ConfirmDeadline, revision.RollbackRevision = status.Confirmation.Deadline, status.Confirmation.Rollback.Revision
	}
	return revision
}
