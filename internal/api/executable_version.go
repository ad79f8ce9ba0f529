package api

import (
	"encoding/json"
	"fmt"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/statefile"
)

// ExecutableVersion is what an executable says about itself in "nsfr version --json".
type ExecutableVersion struct {
	Version string `json:"version"`
	fabric.Versions
	// StateFormat is the newest format of state files that it reads. It reads all earlier ones too.
	StateFormat uint32 `json:"state_format"`
}

// String hides that of fabric.Versions, which omits the release.
func (v ExecutableVersion) String() string { return v.Version }

// GetOwnVersion describes this executable.
func GetOwnVersion() ExecutableVersion {
	return ExecutableVersion{buildinfo.GetVersion(), fabric.GetOwnVersions(), statefile.FormatVersion}
}

// decodeVersion takes the result of "nsfr version --json". It fails unless that executable can join this process.
func decodeVersion(output []byte, err error) (version ExecutableVersion, _ error) {
	switch {
	case err != nil:
		return version, fmt.Errorf("the executable does not run on the router: %w", err)
	case json.Unmarshal(output, &version) != nil || version.Version == "":
		return version, Errorf(ErrRefused, "the executable is not nsfr: it does not report its version")
	}
	return version, version.CheckProtocol("the router", fabric.GetOwnVersions())
}

// CheckProtocol returns an error unless v can join the process name, which speaks versions.
func (v ExecutableVersion) CheckProtocol(name string, versions fabric.Versions) error {
	if _, err := versions.Negotiate(v.Versions); err != nil {
		return fmt.Errorf("version %s speaks fabric protocol %s, and %s %s: that needs a release in between, or a full restart",
			v.Version, v.Versions, name, versions)
	} else if v.Oldest == 0 {
		return fmt.Errorf("version %s offers no range of fabric protocols, so it cannot replace a running card", v.Version)
	}
	return nil
}

// CheckState returns an error unless v reads every state file below directory.
func (v ExecutableVersion) CheckState(directory string) error {
	if path, format := statefile.FindNewest(directory); format > v.StateFormat {
		return fmt.Errorf("version %s reads state formats up to %d, but %s has format %d", v.Version, v.StateFormat, path, format)
	}
	return nil
}
