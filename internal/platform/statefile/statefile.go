// Package statefile defines the envelope of the durable state of a process:
//
//	magic "NSFR" | format version (4) | payload size (4) | payload | CRC-32C (4)
//
// Integers are big-endian. The envelope itself never changes, so a reader can
// always tell an intact file of another version from a corrupt one.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/failpoint"
)

// This build reads every version from FirstFormatVersion to FormatVersion. It writes
// each payload in the lowest version that can represent it.
const (
	FirstFormatVersion = 1
	// FormatVersion adds the history ID to a vote, and request hashes to a snapshot.
	FormatVersion = 2
)

const (
	magic      = "NSFR"
	headerSize = 12
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrCorrupt means that an envelope is truncated or fails its checksum.
var ErrCorrupt = errors.New("state file is corrupt")

// VersionError reports an intact envelope of an unsupported version. The caller
// must neither ignore nor overwrite it.
type VersionError struct {
	Version uint32
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("state format version mismatch: the file has version %d, this build supports versions %d to %d",
		e.Version, FirstFormatVersion, FormatVersion)
}

// Encode wraps payload in an envelope of the given format version.
func Encode(version uint32, payload []byte) []byte {
	envelope := binary.BigEndian.AppendUint32([]byte(magic), version)
	envelope = binary.BigEndian.AppendUint32(envelope, uint32(len(payload)))
	envelope = append(envelope, payload...)
	return binary.BigEndian.AppendUint32(envelope, crc32.Checksum(envelope, checksumTable))
}

// Decode returns the payload of the envelope at the start of data. The error is
// ErrCorrupt or a *VersionError.
func Decode(data []byte) ([]byte, error) {
	if len(data) < headerSize || string(data[:len(magic)]) != magic {
		return nil, ErrCorrupt
	}
	end := headerSize + int64(binary.BigEndian.Uint32(data[8:]))
	if end+crc32.Size > int64(len(data)) || crc32.Checksum(data[:end], checksumTable) != binary.BigEndian.Uint32(data[end:]) {
		return nil, ErrCorrupt
	}
	if version := GetVersion(data); version < FirstFormatVersion || version > FormatVersion {
		return nil, &VersionError{Version: version}
	}
	return data[headerSize:end], nil
}

// GetVersion returns the format version of an envelope that Decode has found intact.
func GetVersion(data []byte) uint32 { return binary.BigEndian.Uint32(data[len(magic):]) }

// IsDamage reports whether err means that the device or the file system has lost a file.
// After any other error, such as a denied permission, its content may still be intact.
func IsDamage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG, syscall.ESTALE, syscall.EISDIR, syscall.ENOTDIR, syscall.ELOOP}, errno)
}

// Write replaces the file at path durably, and creates its directories if needed.
func Write(path string, content []byte) error {
	if err := applyDiskFailpoints(path); err != nil {
		return err
	}
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return atomicfile.Write(path, content)
}

// CreateDirectory is a durable os.MkdirAll.
func CreateDirectory(directory string) error {
	parent := filepath.Dir(directory)
	err := os.Mkdir(directory, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != directory && CreateDirectory(parent) == nil {
		err = os.Mkdir(directory, 0o700)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(parent)
}

// WriteInPlace is Write for a file that holds one envelope, except that it is not atomic and keeps the
// inode and any bytes after content. It removes no name, so a concurrent `cp -a` of the directory succeeds.
// A file that cannot be written is replaced.
func WriteInPlace(path string, content []byte) error {
	if err := applyDiskFailpoints(path); err != nil {
		return err
	}
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		if err := errors.Join(file.Close(), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
			return err
		}
	}
	if Overwrite(path, 0, content) == nil {
		return nil
	}
	return Write(path, content)
}

// Overwrite durably replaces bytes inside an existing file. Within the file's size it allocates no
// block and changes no directory, so it succeeds on a full disk and does not
// wait for the file system's journal. It is not atomic.
func Overwrite(path string, offset int64, content []byte) error {
	if err := applyDiskFailpoints(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Close())
}

// Probe opens the file at path for writing, and writes nothing. With flushes it also
// waits for the device, and sets the file's time, because only a change blocks on a frozen file system.
func Probe(path string, flushes bool) error {
	if err := applyDiskFailpoints(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if flushes {
		err = errors.Join(file.Sync(), os.Chtimes(path, time.Time{}, time.Now()))
	}
	return errors.Join(err, file.Close())
}

func applyDiskFailpoints(path string) error {
	failpoint.BlockWhileEnabled("disk-hung")
	if failpoint.IsEnabled("disk-full") {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}
