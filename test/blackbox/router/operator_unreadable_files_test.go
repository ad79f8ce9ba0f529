//go:build blackbox

package router

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// runUnreadableFile stops the router, applies a debugfs command to the file that matches pattern on the
// disk at subdirectory, and starts the router again. After `clri`, every access to the file fails with EUCLEAN.
func runUnreadableFile(t *testing.T, subdirectory, pattern, debugfsFormat string) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	path, image := r.getStatePath(subdirectory), filepath.Join(r.directory, "disk.img")
	os.MkdirAll(path, 0o700)
	mount := []string{"mount", "-o", "loop,errors=continue", image, path}
	runPrograms(t, []string{"truncate", "-s", "32M", image}, []string{"mkfs.ext4", "-q", "-b", "4096", image}, mount)
	t.Cleanup(func() { syscall.Unmount(path, syscall.MNT_DETACH) })
	r.startRouter()
	r.commitOriginatedPrefix(secondPrefix)
	r.stopSupervisor(syscall.SIGTERM)
	matches, _ := filepath.Glob(filepath.Join(path, pattern))
	name, _ := filepath.Rel(path, matches[0])
	runPrograms(t, []string{"umount", path}, []string{"debugfs", "-w", "-R", strings.Replace(debugfsFormat, "%s", name, 1), image}, mount)
	r.startSupervisor()
	if !pollCondition(12*time.Second, func() bool {
		return s.isEstablished() && strings.Contains(r.describeCommand("show", "redundancy", "--json"), `"ready": true`)
	}) {
		status, _, _ := strings.Cut(r.describeCommand("show", "redundancy"), "\n\n")
		t.Errorf("the router has not recovered from the damage to %s; session established: %v\n%s", name, s.isEstablished(), status)
	}
}

const clearInode, clearContent = "clri %s", "zap_block -f %s 0"

func TestUnreadableCardPIDFile(t *testing.T) { runUnreadableFile(t, "card-0", "pid", clearInode) }
func TestUnreadableCardPIDFileControl(t *testing.T) {
	runUnreadableFile(t, "card-0", "pid", clearContent)
}

func TestUnreadableCardToken(t *testing.T) { runUnreadableFile(t, "card-0", "token", clearInode) }
func TestUnreadableCardTokenControl(t *testing.T) {
	runUnreadableFile(t, "card-0", "token", clearContent)
}

func TestUnreadableSnapshot(t *testing.T) {
	runUnreadableFile(t, "processor-1", "redundancy/2-*", clearInode)
}

func TestUnreadableSnapshotControl(t *testing.T) {
	runUnreadableFile(t, "processor-1", "redundancy/2-*", clearContent)
}

func TestUnreadableStartupConfig(t *testing.T) {
	runUnreadableFile(t, ".", "startup-config.yaml", clearInode)
}

func TestUnreadableStartupConfigControl(t *testing.T) {
	runUnreadableFile(t, ".", "startup-config.yaml", clearContent)
}

func TestUnreadableRouterToken(t *testing.T) { runUnreadableFile(t, ".", "token", clearInode) }
