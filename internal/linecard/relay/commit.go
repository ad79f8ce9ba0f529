package relay

import (
	"cmp"
	"net/netip"
	"time"
)

const settingsPollInterval = 10 * time.Millisecond

// SetConfigRevision names the latest revision that the card has accepted as a voter.
func (r *Relay) SetConfigRevision(revision uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.editSuccession(func(edited *succession) { edited.configRevision = revision })
}

// SetSettingsHashes applies the fields of cardlink.Settings. It takes effect before SetNeighbors, which opens sockets.
func (r *Relay) SetSettingsHashes(revision uint64, hashes map[netip.Addr]uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.editSuccession(func(edited *succession) { edited.settingsRevision, edited.settingsHashes = revision, hashes })
	r.revokeRemovedNeighbors()
}

// hasOutdatedHash requires mutex and parameters.
func (c *connection) hasOutdatedHash() bool {
	state := c.succession.Load()
	return state.settingsRevision != 0 && state.settingsHashes[c.neighbor.Address] != c.parameters.SettingsHash
}

// endWithoutProcessor is endUnderCurrentSettings, except that it first waits for the settings of a commit
// in progress, up to maxRestartDelay from the loss of the processor. It requires mutex.
func (c *connection) endWithoutProcessor() {
	state := c.succession.Load()
	if c.settingsDeadline.IsZero() {
		c.settingsDeadline = cmp.Or(c.handover.lossTime, c.silence.startTime, time.Now()).Add(maxRestartDelay)
	}
	isCommitPending := state.settingsRevision != 0 && state.configRevision > state.settingsRevision
	if !isCommitPending || c.isEnding || c.parameters == nil || !c.parameters.GracefulRestart || !time.Now().Before(c.settingsDeadline) {
		c.endUnderCurrentSettings()
		return
	}
	c.dropAttachment()
	time.AfterFunc(settingsPollInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isEnding {
			c.endWithoutProcessor()
		}
	})
}
