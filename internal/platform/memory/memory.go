// Package memory reports how much memory the process may use.
package memory

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"
)

// GetLimit returns the bytes of the machine's memory, or the lower limit of the process's cgroup (version 2).
func GetLimit() int64 {
	var information syscall.Sysinfo_t
	_ = syscall.Sysinfo(&information) // It fails only for an invalid pointer.
	return applyCgroupLimits(os.DirFS("/"), int64(information.Totalram)*int64(information.Unit))
}

func applyCgroupLimits(root fs.FS, limit int64) int64 {
	text, _ := fs.ReadFile(root, "proc/self/cgroup") // A missing file, like "max", sets no limit.
	_, group, _ := strings.Cut("\n"+string(text), "\n0::")
	for directory := path.Join("/", strings.TrimSpace(group)); ; directory = path.Dir(directory) {
		text, _ = fs.ReadFile(root, path.Join("sys/fs/cgroup", directory, "memory.max"))
		if value, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, value)
		}
		if directory == "/" {
			return limit
		}
	}
}
