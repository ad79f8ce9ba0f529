package supervisor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/wait"
)

// StartupConfigFileName is the copy of the config with which the config history began.
const StartupConfigFileName = "startup-config.yaml"

// startupInputVariable is set if a process reads its StartupFiles from standard input.
const startupInputVariable = "NSFR_STARTUP_FILES_ON_STDIN"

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

// pass gives f to the process of command: through directory or, if that cannot be written, its standard input.
func (f StartupFiles) pass(command *exec.Cmd, directory string, logger *slog.Logger) error {
	err := f.save(directory)
	if err == nil {
		return nil
	}
	logger.Warn("cannot write the startup files of the process", "error", err)
	encoded, err := json.Marshal(f)
	command.Stdin, command.Env = bytes.NewReader(encoded), append(command.Environ(), startupInputVariable+"=1")
	return err
}

// ReceiveStartupFiles returns the files that the supervisor has given to this process, whose directory is directory.
func ReceiveStartupFiles(directory string) (files StartupFiles, err error) {
	if os.Getenv(startupInputVariable) == "" {
		return LoadStartupFiles(directory)
	}
	err = json.NewDecoder(os.Stdin).Decode(&files)
	return files, err
}

// restoreLostFiles writes the router's files again whenever they have been deleted, until ctx
// ends. Without them no command finds the router, and no later supervisor could adopt it.
func restoreLostFiles(ctx context.Context, options Options, files StartupFiles, history *sharedHistory) {
	for wait.Sleep(ctx, restoreInterval) == nil {
		_, chassisError := config.LoadChassis(options.StateDirectory)
		if _, err := fabric.LoadCredentials(options.StateDirectory); !errors.Is(errors.Join(chassisError, err), fs.ErrNotExist) {
			continue
		}
		selection := history.getSelection()
		files.StartupConfig = selection.startupConfig
		if err := errors.Join(files.save(options.StateDirectory), selection.save(options)); err == nil {
			options.Logger.Warn("restored the deleted files of the state directory")
		}
	}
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

func getMajority(chassis config.Chassis) int {
	return consensus.GetQuorums(fabric.ProcessorCount + chassis.CardCount).Majority
}

// selectStartupFiles returns the files of the router's first start, which are new if this
// is that start, and its config history. A mistake in the config file must not keep an
// existing history down, and no other text may begin a new one.
func (m *localMachine) selectStartupFiles(
	ctx context.Context, options Options, directories []processDirectory,
) (files StartupFiles, history historySelection, err error) {
	directories = excludeUsedDisks(options, directories)
	files, isRestored, err := findStartupFiles(options, directories)
	isNewRequested := err == nil && !isRestored && files.StartupConfig == nil
	if errors.Is(err, fs.ErrNotExist) && options.ConfigError == nil {
		files = StartupFiles{Chassis: options.Chassis}
		files.Credentials, err = getFirstCredentials(options)
	}
	if err == nil {
		history, err = m.selectHistory(ctx, options, files, directories, isNewRequested)
	}
	if err != nil {
		return files, history, errors.Join(options.ConfigError, err)
	}
	switch {
	case isNewRequested && !history.isNew:
		options.Logger.Warn("the startup config is missing, but no new config history starts: most processes still have their redundancy directory")
	case history.isNew && files.StartupConfig != nil:
		options.Logger.Warn("no disk holds the config history: a new one starts from the config file")
	}
	switch changes := config.CompareChassis(files.Chassis, options.Chassis); {
	case history.isNew:
		files.StartupConfig, err = options.StartupConfig, checkNewHistory(options, files.Chassis)
	case options.ConfigError != nil:
		options.Logger.Warn("the config file is invalid: the router runs its committed config", "error", options.ConfigError)
	case len(changes) > 0:
		options.Logger.Warn("the config file has other chassis settings, which need a new state directory: the router runs its committed config",
			"setting", changes[0].Path, "in_use", changes[0].Before, "in_file", changes[0].After)
	case files.StartupConfig == nil:
		files.StartupConfig = options.StartupConfig
	case !bytes.Equal(files.StartupConfig, options.StartupConfig):
		options.Logger.Warn("the router runs its committed config, not the config file, which was edited after the first start: " +
			"`nsfr config diff FILE` shows whether they differ. A commit of the whole file removes what it lacks, such as merged changes")
	}
	return files, history, err
}

// checkNewHistory returns an error unless the config file can begin a history of a router with chassis.
func checkNewHistory(options Options, chassis config.Chassis) error {
	if options.ConfigError != nil {
		return fmt.Errorf("a new config history needs a valid config file: %w", options.ConfigError)
	}
	if changes := config.CompareChassis(chassis, options.Chassis); len(changes) > 0 {
		return fmt.Errorf("a new config history cannot change %s from %q to %q: that needs a new state directory", changes[0].Path, changes[0].Before, changes[0].After)
	}
	return nil
}

// excludeUsedDisks keeps a minority of used disks in a new state directory from making it
// their previous router. Of those, only a processor's disk counts, and only if it holds
// the router of the config file or, without a valid file, agrees with the other processor's.
func excludeUsedDisks(options Options, directories []processDirectory) []processDirectory {
	used := slices.DeleteFunc(slices.Clone(directories), func(directory processDirectory) bool {
		return directory.files == nil && directory.vote.IsZero() && directory.readError == nil
	})
	_, err := os.Stat(filepath.Join(options.StateDirectory, config.ChassisFileName))
	if !errors.Is(err, fs.ErrNotExist) || len(used) == 0 || slices.ContainsFunc(directories, processDirectory.hasProcess) {
		return directories
	}
	chassis, hasBothProcessors := options.Chassis, false
	if first := used[0]; options.ConfigError != nil && first.files != nil {
		chassis, hasBothProcessors = first.files.Chassis, len(used) > 1 && used[1].member.IsProcessor() && !used[1].belongsToOtherRouter(*first.files)
	}
	if hasBothProcessors || len(used) >= getMajority(chassis) {
		return directories
	}
	return slices.DeleteFunc(used, func(directory processDirectory) bool {
		isExcluded := !directory.member.IsProcessor() || directory.readError == nil && !directory.holdsRouter(options.StartupConfig)
		if isExcluded {
			options.Logger.Warn("a new state directory has a used disk, which does not determine the router", "directory", directory.path)
		}
		return isExcluded
	})
}

// holdsRouter reports whether a commit could turn the config on a processor's disk into text.
func (d processDirectory) holdsRouter(text []byte) bool {
	stored, storedError := config.ParseCommitted(d.path, redundancy.ReadStoredConfig(d.path, d.vote))
	expected, err := config.ParseCommitted(StartupConfigFileName, text)
	return storedError == nil && err == nil && config.CheckCommit(stored, expected) == nil
}

// findStartupFiles compares the router's files with the processes' copies,
// because other credentials would lock out the processes that are still running. It
// uses the commonest copy if the files are unreadable, and fails if they are outnumbered.
func findStartupFiles(options Options, directories []processDirectory) (files StartupFiles, isRestored bool, err error) {
	directories = slices.DeleteFunc(slices.Clone(directories), func(directory processDirectory) bool { return directory.files == nil })
	countCopies := func(files StartupFiles) (count int) {
		for _, directory := range directories {
			if files.findDifference(*directory.files) == "" {
				count++
			}
		}
		return count
	}
	files, err = LoadStartupFiles(options.StateDirectory)
	if len(directories) == 0 {
		return files, false, err
	}
	// The first of equal elements is a processor's, which has the startup config.
	commonest := slices.MaxFunc(directories, func(a, b processDirectory) int { return countCopies(*a.files) - countCopies(*b.files) })
	switch count := countCopies(*commonest.files); {
	case err != nil:
		options.Logger.Warn("restoring the files of the state directory", "source", commonest.path, "error", err)
		return *commonest.files, true, nil
	case count > countCopies(files):
		name := files.findDifference(*commonest.files)
		return files, false, fmt.Errorf("%s differs from the copies of %d processes: restore it from %s",
			filepath.Join(options.StateDirectory, name), count, filepath.Join(commonest.path, name))
	}
	return files, false, nil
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
