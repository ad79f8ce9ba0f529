package memory

import (
	"testing"
	"testing/fstest"
)

func TestLowestLimitOfEnclosingCgroupsApplies(t *testing.T) {
	for group, expected := range map[string]int64{"0::/system.slice/nsfr.service\n": 300, "0::/\n": 1000, "10:memory:/nsfr\n": 1000} {
		root := fstest.MapFS{
			"proc/self/cgroup":                                   {Data: []byte(group)},
			"sys/fs/cgroup/system.slice/memory.max":              {Data: []byte("300\n")},
			"sys/fs/cgroup/system.slice/nsfr.service/memory.max": {Data: []byte("max\n")},
		}
		if actual := applyCgroupLimits(root, 1000); actual != expected {
			t.Errorf("the limit in %q is %d, expected %d", group, actual, expected)
		}
	}
}
