package buildinfo

import (
	"bytes"
	"debug/elf"
	"sync"
)

// GetBuildID returns the Go build ID of the running executable, which differs
// between any two builds with different code. It returns "" if there is none,
// or a linker flag has replaced its hashes.
var GetBuildID = sync.OnceValue(func() string {
	const noteHeaderSize, hashCount = 16, 4
	executable, err := elf.Open("/proc/self/exe")
	if err != nil {
		return ""
	}
	defer executable.Close()
	if section := executable.Section(".note.go.buildid"); section != nil {
		if note, err := section.Data(); err == nil && len(note) > noteHeaderSize && bytes.Count(note[noteHeaderSize:], []byte("/")) == hashCount-1 {
			return string(note[noteHeaderSize:])
		}
	}
	return ""
})
