// Package release keeps the executables of upgrades in a router's state directory, and says which one to start.
//
// The installed executable belongs to root and to the package manager, so an upgrade does not replace it. It
// selects a stored one instead, for as long as that installed file stays: a later installation has precedence.
// A selection is on trial until the upgrade finishes, and the supervisor reverts it if a process crashes meanwhile.
package release

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"debug/elf"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/atomicfile"
)

const (
	directoryName     = "executables"
	selectionFileName = "selection.json"
	// installedFileName, in the router's directory, has the Store.InstalledPath of the current supervisor.
	installedFileName = "installed-executable"
	// installedVariable passes Store.InstalledPath from the first supervisor to every later process, which may run another file.
	installedVariable = "NSFR_INSTALLED_EXECUTABLE"
	// OwnPath names the executable of this process, also after its file has been replaced.
	OwnPath = "/proc/self/exe"
	// MaximumSize is several times that of a release.
	MaximumSize = 256 << 20
	runTimeout  = 30 * time.Second
)

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Store is the executables of one machine of a router. Any of its processes may use it.
type Store struct {
	RouterDirectory string
	// InstalledPath is the executable with which the router was started.
	InstalledPath string
}

// PublishInstalledPath returns Store.InstalledPath to a supervisor, and passes it on to the processes that this one starts.
func PublishInstalledPath() (string, error) {
	own, err := os.Executable()
	installed := cmp.Or(GetInstalledPath(), own)
	return installed, cmp.Or(err, os.Setenv(installedVariable, installed))
}

// GetInstalledPath returns Store.InstalledPath in a process that a supervisor has started.
func GetInstalledPath() string { return os.Getenv(installedVariable) }

// SaveInstalledPath tells the processes that a supervisor adopts its InstalledPath, which may differ from theirs.
func (s Store) SaveInstalledPath() error {
	path := filepath.Join(s.RouterDirectory, installedFileName)
	if saved, _ := os.ReadFile(path); string(saved) == s.InstalledPath { // An unreadable file is replaced.
		return nil
	}
	return atomicfile.Write(path, []byte(s.InstalledPath))
}

// FindRouterDirectory returns the directory of a supervisor that has continued with a stored executable. It precedes PublishInstalledPath.
func FindRouterDirectory() (directory string, isFound bool) {
	own, _ := os.Executable() // An unknown path is not that of a stored executable.
	isFound = GetInstalledPath() != "" && filepath.Base(filepath.Dir(own)) == directoryName && digestPattern.MatchString(filepath.Base(own))
	return filepath.Dir(filepath.Dir(own)), isFound
}

// GetHoldPath returns the file whose presence keeps the supervisor from starting a process.
func GetHoldPath(routerDirectory, processName string) string {
	return filepath.Join(routerDirectory, "hold-"+processName)
}

// Selection says which executable the next process runs. An executable is named by its SHA-256 digest.
type Selection struct {
	// Digest is empty for the installed one.
	Digest string `json:"selected"`
	// Previous is the Digest to return to.
	Previous  string `json:"previous"`
	IsOnTrial bool   `json:"on_trial"`
	// Failure says why the last trial was reverted, or why the supervisor does not run the selected executable.
	Failure string `json:"failure"`
	// AwaitsSupervisor is set from the end of a trial until the supervisor runs the selected executable.
	AwaitsSupervisor bool `json:"awaits_supervisor"`
	// SupervisorStartCount counts the supervisors that have changed to the selected executable since one survived that.
	SupervisorStartCount int `json:"supervisor_start_count"`
	// Installed identifies the installed file that the selection replaces.
	Installed string `json:"installed"`
}

func (s Store) getPath(name string) string {
	return filepath.Join(s.RouterDirectory, directoryName, name)
}

func (s Store) identifyInstalled() string {
	saved, _ := os.ReadFile(filepath.Join(s.RouterDirectory, installedFileName)) // A read-only disk may lack it.
	info, err := os.Stat(cmp.Or(string(saved), s.InstalledPath))
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.Size(), " bytes of ", info.ModTime().UTC().Format(time.RFC3339Nano))
}

// GetSelection returns the zero Selection if there is none, or if it is damaged or outdated.
func (s Store) GetSelection() (selection Selection) {
	content, err := os.ReadFile(s.getPath(selectionFileName))
	if err != nil || json.Unmarshal(content, &selection) != nil || selection.Digest != "" && !s.Has(selection.Digest) {
		return Selection{}
	}
	if installed := s.identifyInstalled(); installed != "" && installed != selection.Installed {
		return Selection{}
	}
	return selection
}

// GetSelectedPath returns the executable with which to start a process.
func (s Store) GetSelectedPath() string {
	if digest := s.GetSelection().Digest; digest != "" {
		return s.getPath(digest)
	}
	return s.InstalledPath
}

// fileVersion changes whenever a file is written or replaced.
type fileVersion struct {
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

// verifiedFiles maps the path of each stored executable that this process has found intact to its fileVersion then.
var verifiedFiles sync.Map

// Has reports whether the executable with digest is stored and intact. It reads only a file that has changed since the last call.
func (s Store) Has(digest string) bool {
	var status unix.Stat_t
	path := s.getPath(digest)
	if !digestPattern.MatchString(digest) || unix.Stat(path, &status) != nil {
		return false
	}
	version := fileVersion{status.Ino, status.Size, status.Ctim}
	if verified, _ := verifiedFiles.Load(path); verified == version {
		return true
	}
	// A process that is out of descriptors must not conclude that the file is damaged.
	actual, err := HashFile(path)
	if err == nil && actual == digest {
		verifiedFiles.Store(path, version)
	}
	return err == nil && actual == digest || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

// List returns the digests of the intact stored executables.
func (s Store) List() (digests []string) {
	entries, _ := os.ReadDir(s.getPath("")) // A missing directory is an empty one.
	for _, entry := range entries {
		if s.Has(entry.Name()) {
			digests = append(digests, entry.Name())
		}
	}
	return digests
}

// runLocked excludes the other processes of the machine during action.
func (s Store) runLocked(action func() error) error {
	if err := os.Mkdir(s.getPath(""), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	directory, err := os.Open(s.getPath(""))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return os.NewSyscallError("flock", err)
	}
	return action()
}

// Update changes the selection durably, unless edit fails.
func (s Store) Update(edit func(*Selection) error) error {
	return s.runLocked(func() error {
		selection := s.GetSelection()
		if err := edit(&selection); err != nil {
			return err
		}
		selection.Installed = s.identifyInstalled()
		content, err := json.Marshal(selection)
		if err != nil {
			return err
		}
		return atomicfile.Write(s.getPath(selectionFileName), content)
	})
}

// Select starts the trial of a stored executable. It first stores the ones in use, so that they can be selected again.
// previous is the digest for Revert. If that file is not stored, the selection before the trial takes its place.
func (s Store) Select(digest, previous string) error {
	if _, err := s.FindPath(digest); err != nil {
		return err
	}
	for _, path := range []string{OwnPath, s.GetSelectedPath()} {
		if err := s.addFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("cannot keep the current executable: %w", err)
		}
	}
	return s.Update(func(selection *Selection) error {
		if s.Has(previous) {
			selection.Previous = previous
		} else if !selection.IsOnTrial {
			selection.Previous = selection.Digest
		}
		selection.Digest, selection.IsOnTrial, selection.Failure, selection.SupervisorStartCount = digest, true, "", 0
		return nil
	})
}

// Revert ends a running trial, and selects the previous executable again. It reports whether there was one.
// The return from a failed upgrade has no other previous executable, and goes on.
func (s Store) Revert(failure string) (wasOnTrial bool, err error) {
	if selection := s.GetSelection(); !selection.IsOnTrial || selection.Previous == selection.Digest {
		return false, nil
	}
	return true, s.Update(func(selection *Selection) error {
		if selection.IsOnTrial {
			*selection = Selection{Digest: selection.Previous, Failure: failure}
		}
		return nil
	})
}

func (s Store) addFile(path string) error {
	digest, err := HashFile(path)
	if err != nil || s.Has(digest) {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.Add(digest, file, nil)
}

// Add stores content, if it has digest and passes check, which gets its path and may be nil.
func (s Store) Add(digest string, content io.Reader, check func(path string) error) error {
	if err := s.runLocked(s.removeUnused); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.getPath(""), "*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, hash), io.LimitReader(content, MaximumSize))
	if err := errors.Join(err, file.Chmod(0o700), file.Sync(), file.Close()); err != nil {
		return err
	}
	if actual := fmt.Sprintf("%x", hash.Sum(nil)); actual != digest {
		return fmt.Errorf("the executable has arrived with the SHA-256 digest %s, expected %s", actual, digest)
	}
	if check != nil {
		if err := check(file.Name()); err != nil {
			return err
		}
	}
	if err := os.Rename(file.Name(), s.getPath(digest)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.getPath(""))
}

// removeUnused keeps the selected executable, the previous one, and the latest other files.
func (s Store) removeUnused() error {
	const retainedCount = 3
	entries, err := os.ReadDir(s.getPath(""))
	selection := s.GetSelection()
	var others []fs.FileInfo
	for _, entry := range entries {
		name := entry.Name()
		isUsed := strings.HasPrefix(name, selectionFileName) || name == selection.Digest || name == selection.Previous
		if info, err := entry.Info(); err == nil && !isUsed {
			others = append(others, info)
		}
	}
	slices.SortFunc(others, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range others[min(retainedCount, len(others)):] {
		err = errors.Join(err, os.Remove(s.getPath(info.Name())))
	}
	return err
}

// FindPath returns the path of the stored executable with digest.
func (s Store) FindPath(digest string) (string, error) {
	if !s.Has(digest) {
		return "", fmt.Errorf("the router does not have the executable %.12s", digest)
	}
	return s.getPath(digest), nil
}

// Run returns the standard output of the stored executable with digest.
func (s Store) Run(ctx context.Context, digest string, arguments ...string) ([]byte, error) {
	path, err := s.FindPath(digest)
	if err != nil {
		return nil, err
	}
	return RunFile(ctx, path, "", arguments...)
}

// CheckConfig returns an error unless the executable at path accepts text as a new config.
func CheckConfig(ctx context.Context, path, text string) error {
	_, err := RunFile(ctx, path, text, "config", "check", "/dev/stdin")
	return err
}

// RunFile returns the standard output of the executable at path. An error has the start of its standard error.
func RunFile(ctx context.Context, path, input string, arguments ...string) ([]byte, error) {
	const maximumMessageSize = 1000
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Args[0], command.Stdin, command.WaitDelay = "nsfr", strings.NewReader(input), time.Second
	output, err := command.Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(failure.Stderr[:min(len(failure.Stderr), maximumMessageSize)]))
	} else if failure, ok := errors.AsType[*fs.PathError](err); ok {
		err = failure.Err
	}
	return output, err
}

// HashFile returns the digest of the file at path.
func HashFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

// GetOwnDigest returns the digest of the running executable.
var GetOwnDigest = sync.OnceValues(func() (string, error) { return HashFile(OwnPath) })

// CheckFormat returns an error unless the file at path is a whole ELF file within MaximumSize. A truncated one may well start.
func CheckFormat(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	} else if info.Size() > MaximumSize {
		return fmt.Errorf("%s has %d bytes, but the limit is %d", path, info.Size(), MaximumSize)
	}
	file, err := elf.Open(path)
	if err != nil {
		return fmt.Errorf("%s is not a whole executable: %w", path, err)
	}
	defer file.Close()
	end := uint64(0)
	for _, segment := range file.Progs {
		end = max(end, segment.Off+segment.Filesz)
	}
	for _, section := range file.Sections {
		if section.Type != elf.SHT_NOBITS {
			end = max(end, section.Offset+section.FileSize)
		}
	}
	if end > uint64(info.Size()) {
		return fmt.Errorf("%s is not a whole executable: it has %d bytes, expected at least %d", path, info.Size(), end)
	}
	return nil
}
