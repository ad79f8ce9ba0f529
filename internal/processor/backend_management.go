package processor

import (
	"slices"
	"strings"
	"sync"

	"nsfr/internal/api"
)

// managementState holds the management settings of the latest committed config. It is safe for concurrent use.
type managementState struct {
	mutex    sync.Mutex
	settings api.ManagementSettings
	// changed is nil, or is closed by the next publish.
	changed chan struct{}
}

func (m *managementState) publish(compiled *compiledConfig) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.settings = api.ManagementSettings{Revision: compiled.revision, Management: compiled.Management}
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

func (p *processor) GetManagement() (settings api.ManagementSettings, changed <-chan struct{}) {
	m := &p.management
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.changed == nil {
		m.changed = make(chan struct{})
	}
	settings = m.settings
	settings.Tokens = slices.Clone(settings.Tokens)
	return settings, m.changed
}

func (p *processor) GetRevisionBound() uint64 {
	status := p.node.GetStatus()
	if p.describeRole(status).Role == api.RoleActive {
		return status.ConfigRevision // It acknowledges a later one only after it has published the settings.
	}
	return status.GetVotedRevision()
}

// userTrailer separates the comment of a stored revision from its user. A client's comment has no line break.
// A field of its own would need a new format version, after which no earlier release could open the history.
const userTrailer = "\nby "

func addUserTrailer(comment, user string) string {
	if user == "" {
		return comment
	}
	return comment + userTrailer + user
}

func cutUserTrailer(stored string) (comment, user string) {
	comment, user, _ = strings.Cut(stored, userTrailer)
	return comment, user
}
