package fabric

import (
	"fmt"

	"nsfr/internal/config"
	"nsfr/internal/platform/failpoint"
)

// These rules let the processes of two releases form one router:
//
//   - A release speaks the newest version of its predecessor, with that release's packet header and handover state.
//   - A new version adds frame types, fields or services, and changes none, so a receiver needs no version to decode.
//   - A sender uses an addition only if GetCommonVersion has it. An earlier process has lowered that before its first frame.
//   - A setting that an earlier release cannot run needs a new version, and a case in CheckSettings.
const (
	// ProtocolVersion is the newest version of the services on the fabric.
	ProtocolVersion       = 4
	oldestProtocolVersion = 4
	// TestVersion stands for the next release in upgrade tests. Only a failpoint build offers it.
	TestVersion = ProtocolVersion + 1
)

// testVersions, such as "4-5", replaces the versions of a failpoint build. The linker flag -X sets it.
var testVersions string

// Versions is the range of protocol versions that a process speaks. The fields have the keys of "nsfr version --json".
type Versions struct {
	Oldest int `json:"oldest_fabric_protocol"`
	Newest int `json:"fabric_protocol"`
}

// GetOwnVersions returns the versions of this executable.
func GetOwnVersions() Versions {
	versions := Versions{oldestProtocolVersion, ProtocolVersion}
	if failpoint.Available && testVersions != "" {
		_, _ = fmt.Sscanf(testVersions, "%d-%d", &versions.Oldest, &versions.Newest) // The test checks the result.
	}
	return versions
}

// getOldest allows for a release without ranges, which speaks only Newest.
func (v Versions) getOldest() int {
	if v.Oldest == 0 {
		return v.Newest
	}
	return v.Oldest
}

func (v Versions) String() string {
	if v.getOldest() == v.Newest {
		return fmt.Sprint(v.Newest)
	}
	return fmt.Sprint(v.Oldest, " to ", v.Newest)
}

// Negotiate returns the newest version that both ranges contain, or a *VersionError.
func (v Versions) Negotiate(remote Versions) (version int, err error) {
	version = min(v.Newest, remote.Newest)
	if version < max(v.getOldest(), remote.getOldest()) {
		return 0, &VersionError{Local: v, Remote: remote}
	}
	return version, nil
}

// VersionError reports two processes without a common protocol version.
type VersionError struct {
	Local, Remote Versions
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("fabric protocol version mismatch: the remote process speaks version %s, this process speaks version %s",
		e.Remote, e.Local)
}

// GetCommonVersion returns the newest version that every process of the router speaks, according to
// the latest handshake with each. A process that has had none counts with the oldest version of this one.
// A nil endpoint has no other process.
func (e *Endpoint) GetCommonVersion() int {
	if e == nil {
		return GetOwnVersions().Newest
	}
	common := e.versions.Newest
	for index := range e.addresses {
		if Member(index) != e.self {
			common = min(common, max(e.versions.Oldest, int(e.negotiatedVersions[index].Load())))
		}
	}
	return common
}

// CheckSettings returns an error if router has a setting that a process of the protocol version cannot run.
func CheckSettings(router *config.Router, version int) error {
	if failpoint.Available && router.Name == "needs-next-protocol" && version < TestVersion {
		return fmt.Errorf("name %q needs fabric protocol %d, not %d", router.Name, TestVersion, version)
	}
	return nil
}
