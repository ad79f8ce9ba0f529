package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/atomicfile"
)

// StartupConfigFileName is the copy of the config with which the router first started.
const StartupConfigFileName = "startup-config.yaml"

// Provisions are the files that a process needs in its directory before it starts.
type Provisions struct {
	Chassis     config.Chassis
	Credentials fabric.Credentials
	// StartupConfig seeds revision 1. It is nil for a line card.
	StartupConfig []byte
}

// LoadProvisions reads the provisions in directory. If it has none, the error
// matches fs.ErrNotExist.
func LoadProvisions(directory string) (provisions Provisions, err error) {
	if provisions.Chassis, err = config.LoadChassis(directory); err != nil {
		return Provisions{}, err
	}
	if provisions.Credentials, err = fabric.LoadCredentials(directory); err != nil {
		return Provisions{}, err
	}
	provisions.StartupConfig, err = os.ReadFile(filepath.Join(directory, StartupConfigFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return provisions, err
}

// save writes nothing if directory is up to date, so it succeeds on a full disk.
func (p Provisions) save(directory string) error {
	if existing, err := LoadProvisions(directory); err == nil && reflect.DeepEqual(existing, p) {
		return nil
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	if p.StartupConfig != nil {
		if err := atomicfile.Write(filepath.Join(directory, StartupConfigFileName), p.StartupConfig); err != nil {
			return err
		}
	}
	if err := p.Credentials.Save(directory); err != nil {
		return err
	}
	return p.Chassis.Save(directory) // Last, so that an interrupted first save loads as absent.
}

// initializeProvisions returns the provisions of the router's first start, or
// creates them if this is the first start.
func initializeProvisions(options Options) (Provisions, error) {
	provisions, err := findProvisions(options)
	if errors.Is(err, fs.ErrNotExist) {
		provisions = Provisions{Chassis: options.Chassis, StartupConfig: options.StartupConfig}
		provisions.Credentials, err = fabric.GenerateCredentials()
	}
	if err != nil {
		return Provisions{}, err
	}
	if changes := config.CompareChassis(provisions.Chassis, options.Chassis); len(changes) > 0 {
		return Provisions{}, fmt.Errorf("%s is %q, but the router in %s was created with %q: restore the setting, or use a new state directory",
			changes[0].Path, changes[0].After, options.StateDirectory, changes[0].Before)
	}
	if provisions.StartupConfig == nil {
		provisions.StartupConfig = options.StartupConfig
	}
	if !bytes.Equal(provisions.StartupConfig, options.StartupConfig) {
		options.Logger.Warn("the config file has changed since the first start: the router runs its committed config, and `nsfr config commit` applies the file")
	}
	return provisions, provisions.save(options.StateDirectory)
}

// findProvisions falls back on a processor's copy, because new credentials
// would lock out the processes that are still running.
func findProvisions(options Options) (Provisions, error) {
	provisions, err := LoadProvisions(options.StateDirectory)
	for slot := 0; err != nil && slot < fabric.ProcessorCount; slot++ {
		if copied, copyError := LoadProvisions(GetProcessDirectory(options.StateDirectory, fabric.ProcessorMember(slot))); copyError == nil {
			return copied, nil
		}
	}
	return provisions, err
}
