// Package buildinfo identifies the running binary.
package buildinfo

import "runtime/debug"

// Release is the release number. `make package` names its files after it.
const Release = "0.6.0"

// GetVersion returns Release, followed by the commit if the build recorded one.
func GetVersion() string {
	const shortHashLength = 12
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" && len(setting.Value) >= shortHashLength {
				return Release + "+" + setting.Value[:shortHashLength]
			}
		}
	}
	return Release
}
