package heartbeat

import (
	"bytes"
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The functions of this file examine the other threads of this process. They obey
// the rules of package fastpath, so they cannot use package watchdog.

// taskDirectoryPath is terminated for a raw system call.
const taskDirectoryPath = "/proc/self/task\x00"

// getOtherCPUTime returns the CPU time of this process, less that of the calling thread.
func getOtherCPUTime() time.Duration {
	return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) - readClock(unix.CLOCK_THREAD_CPUTIME_ID)
}

func readClock(clockID uintptr) time.Duration {
	var reading unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&reading)), 0) // It cannot fail.
	return time.Duration(reading.Nano())
}

// hasRunnableThread reports whether a thread other than the caller runs or waits for
// a CPU. It reports false if /proc cannot be read.
func hasRunnableThread() bool {
	const lengthOffset, nameOffset = unsafe.Offsetof(unix.Dirent{}.Reclen), unsafe.Offsetof(unix.Dirent{}.Name)
	directory, isOpen := openFile(0, unsafe.StringData(taskDirectoryPath))
	if !isOpen {
		return false
	}
	var buffer [512]byte
	callerID, isFound := unix.Gettid(), false
	for !isFound {
		entries := readInto(unix.SYS_GETDENTS64, directory, buffer[:])
		if len(entries) == 0 {
			break
		}
		for ; len(entries) > 0 && !isFound; entries = entries[binary.NativeEndian.Uint16(entries[lengthOffset:]):] {
			threadID, digits := parseThreadID(entries[nameOffset:])
			isFound = threadID != 0 && threadID != callerID && isRunnable(directory, digits)
		}
	}
	closeFile(directory)
	return isFound
}

// parseThreadID returns 0 for the entries "." and "..".
func parseThreadID(name []byte) (threadID int, digits []byte) {
	length := 0
	for ; name[length] >= '0' && name[length] <= '9'; length++ {
		threadID = 10*threadID + int(name[length]-'0')
	}
	return threadID, name[:length]
}

func isRunnable(taskDirectory uintptr, threadName []byte) bool {
	// The file starts with "ID (command) state", which takes at most 27 bytes.
	var path, buffer [32]byte
	copy(path[copy(path[:], threadName):], "/stat")
	file, isOpen := openFile(taskDirectory, &path[0])
	if !isOpen {
		return false
	}
	status := readInto(unix.SYS_READ, file, buffer[:])
	closeFile(file)
	stateIndex := bytes.LastIndexByte(status, ')') + 2
	return stateIndex < len(status) && status[stateIndex] == 'R'
}

// openFile ignores directory if path is absolute.
func openFile(directory uintptr, path *byte) (file uintptr, isOpen bool) {
	file, _, errno := unix.RawSyscall(unix.SYS_OPENAT, directory, uintptr(unsafe.Pointer(path)), unix.O_RDONLY|unix.O_CLOEXEC)
	return file, errno == 0
}

// readInto returns the part of buffer that systemCall has filled, which is empty after an error.
func readInto(systemCall, file uintptr, buffer []byte) []byte {
	size, _, errno := unix.RawSyscall(systemCall, file, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return nil
	}
	return buffer[:size]
}

func closeFile(file uintptr) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, file, 0, 0)
}
