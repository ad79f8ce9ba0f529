package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/atomicfile"
)

// StartupConfigFileName is the copy of the config with which the router first started.
const StartupConfigFileName = "startup-config.yaml"

// StartupFiles are the files that a process needs in its directory before it starts.
type StartupFiles struct {
	Chassis     config.Chassis
	Credentials fabric.Credentials
	// StartupConfig seeds revision 1. It is nil for a line card.
	StartupConfig []byte
}

// LoadStartupFiles reads the files in directory. If it has none, the error
// matches fs.ErrNotExist.
func LoadStartupFiles(directory string) (files StartupFiles, err error) {
	if files.Chassis, err = config.LoadChassis(directory); err != nil {
		return StartupFiles{}, err
	}
	if files.Credentials, err = fabric.LoadCredentials(directory); err != nil {
		return StartupFiles{}, err
	}
	files.StartupConfig, err = os.ReadFile(filepath.Join(directory, StartupConfigFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return files, err
}

// save writes nothing if directory is up to date, so it succeeds on a full disk.
func (f StartupFiles) save(directory string) error {
	if existing, err := LoadStartupFiles(directory); err == nil && reflect.DeepEqual(existing, f) {
		return nil
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	if f.StartupConfig != nil {
		if err := atomicfile.Write(filepath.Join(directory, StartupConfigFileName), f.StartupConfig); err != nil {
			return err
		}
	}
	if err := f.Credentials.Save(directory); err != nil {
		return err
	}
	return f.Chassis.Save(directory) // Last, so that an interrupted first save loads as absent.
}

// HasRouter reports whether a router has started in directory before.
func HasRouter(directory string) bool {
	for _, name := range []string{config.ChassisFileName, fabric.ProcessorMember(0).String(), fabric.ProcessorMember(1).String()} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return true
		}
	}
	return false
}

// selectStartupFiles returns the files of the router's first start, which are new if
// this is that start. A mistake in the config file must not keep an existing router down.
func selectStartupFiles(options Options, directories []processDirectory) (StartupFiles, error) {
	files, err := findStartupFiles(options, directories)
	if errors.Is(err, fs.ErrNotExist) && options.ConfigError == nil {
		files = StartupFiles{Chassis: options.Chassis}
		files.Credentials, err = fabric.GenerateCredentials()
	}
	if err != nil {
		return StartupFiles{}, errors.Join(options.ConfigError, err)
	}
	switch changes := config.CompareChassis(files.Chassis, options.Chassis); {
	case options.ConfigError != nil:
		options.Logger.Warn("the config file is invalid: the router runs its committed config", "error", options.ConfigError)
	case len(changes) > 0:
		options.Logger.Warn("the config file has other chassis settings, which need a new state directory: the router runs its committed config",
			"setting", changes[0].Path, "in_use", changes[0].Before, "in_file", changes[0].After)
	case files.StartupConfig == nil:
		files.StartupConfig = options.StartupConfig
	case !bytes.Equal(files.StartupConfig, options.StartupConfig):
		options.Logger.Warn("the config file has changed since the first start: the router runs its committed config, and `nsfr config commit` applies the file")
	}
	return files, nil
}

// findStartupFiles compares the router's files with the processes' copies,
// because other credentials would lock out the processes that are still running. It
// uses the commonest copy if the files are unreadable, and fails if they are outnumbered.
func findStartupFiles(options Options, directories []processDirectory) (StartupFiles, error) {
	directories = slices.DeleteFunc(slices.Clone(directories), func(directory processDirectory) bool { return directory.files == nil })
	countCopies := func(files StartupFiles) (count int) {
		for _, directory := range directories {
			if files.findDifference(*directory.files) == "" {
				count++
			}
		}
		return count
	}
	files, err := LoadStartupFiles(options.StateDirectory)
	if len(directories) == 0 {
		return files, err
	}
	// The first of equal elements is a processor's, which has the startup config.
	commonest := slices.MaxFunc(directories, func(a, b processDirectory) int { return countCopies(*a.files) - countCopies(*b.files) })
	switch count := countCopies(*commonest.files); {
	case err != nil:
		options.Logger.Warn("restoring the files of the state directory", "source", commonest.path, "error", err)
		files = *commonest.files
	case count > countCopies(files):
		name := files.findDifference(*commonest.files)
		return files, fmt.Errorf("%s differs from the copies of %d processes: restore it from %s",
			filepath.Join(options.StateDirectory, name), count, filepath.Join(commonest.path, name))
	}
	return files, nil
}

// findDifference names a file that all processes must share and in which other differs, or returns "".
func (f StartupFiles) findDifference(other StartupFiles) string {
	switch {
	case f.Credentials.Token != other.Credentials.Token:
		return fabric.TokenFileName
	case !bytes.Equal(f.Credentials.CertificatePEM, other.Credentials.CertificatePEM):
		return fabric.CertificateFileName
	case !bytes.Equal(f.Credentials.KeyPEM, other.Credentials.KeyPEM):
		return fabric.KeyFileName
	case !reflect.DeepEqual(f.Chassis, other.Chassis):
		return config.ChassisFileName
	}
	return ""
}
