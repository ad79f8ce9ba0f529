package supervisor

import (
	"os"
	"strings"

	"github.com/prometheus/procfs"
)

// externalKillVariable holds exitCause.isExternal for the previous process of a processor.
const externalKillVariable = "NSFR_FOLLOWS_EXTERNAL_KILL"

// exitCause tells a SIGKILL from outside the router from one that the process has
// caused, by a hang or by its use of memory.
type exitCause struct {
	// wasStuck is set if the supervisor has killed the process, and wasStopped too if a signal
	// or a debugger had stopped it, which the process cannot have caused.
	wasStuck, wasStopped bool
	// oomKillCounts has the last two samples of the kernel's counter, the older one first.
	// The newer one may follow the kill, since a process takes time to exit.
	oomKillCounts [2]string
	isExternal    bool
	// followsOOMKill is set if the last two samples are known, and differ.
	followsOOMKill bool
}

// sampleOOMKills reports whether the kernel may have killed the process for lack of
// memory since the last call but one.
func (c *child) sampleOOMKills() (mayHaveKilled bool) {
	statistics, _ := os.ReadFile("/proc/vmstat") // An error leaves count empty.
	_, rest, _ := strings.Cut(string(statistics), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	counts := c.exit.oomKillCounts
	if c.exit.oomKillCounts = [2]string{counts[1], count}; counts[1] == "" {
		c.exit.oomKillCounts[0] = count
	}
	c.exit.followsOOMKill = count != "" && counts[0] != "" && count != counts[0]
	return count == "" || count != counts[0]
}

func isStopped(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	status, err := process.Stat()
	return err == nil && strings.EqualFold(status.State, "T")
}

// FollowsExternalKill reports whether this processor replaces a process that was killed
// from outside the router.
func FollowsExternalKill() bool {
	return os.Getenv(externalKillVariable) == "true"
}
