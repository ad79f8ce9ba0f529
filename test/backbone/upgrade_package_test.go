//go:build interop

package backbone

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/test/testbed"
)

const repositoryPath = "../.."

func runHostCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := testbed.RunCommand(exec.Command(arguments[0], arguments[1:]...))
	testbed.RequireNoError(t, err)
	return output
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	testbed.RequireNoError(t, err)
	return string(content)
}

func writeScript(t *testing.T, path, content string) {
	testbed.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	testbed.RequireNoError(t, os.WriteFile(path, []byte(content), 0o755))
}

// buildPackage returns the package of packaging/nfpm.yaml around executable, without its documents.
func buildPackage(t *testing.T, executable, version string) (path string) {
	var manifest struct {
		Contents []struct{ Src, Dst, Type string }
		Scripts  map[string]string
	}
	testbed.RequireNoError(t, yaml.Unmarshal([]byte(readFile(t, repositoryPath+"/packaging/nfpm.yaml")), &manifest))
	tree, configFiles := t.TempDir(), ""
	for _, file := range manifest.Contents {
		if file.Src == "dist/nsfr" {
			runHostCommand(t, "install", "-D", executable, tree+file.Dst)
		} else if strings.HasPrefix(file.Src, "packaging/") {
			runHostCommand(t, "install", "-D", "-m644", filepath.Join(repositoryPath, file.Src), tree+file.Dst)
		}
		configFiles += chooseText(strings.HasPrefix(file.Type, "config"), file.Dst+"\n")
	}
	for key, name := range map[string]string{"postinstall": "postinst", "preremove": "prerm", "postremove": "postrm"} {
		writeScript(t, tree+"/DEBIAN/"+name, readFile(t, filepath.Join(repositoryPath, manifest.Scripts[key])))
	}
	writeScript(t, tree+"/DEBIAN/conffiles", configFiles)
	writeScript(t, tree+"/DEBIAN/control", "Package: nsfr\nVersion: "+version+"\nArchitecture: all\nMaintainer: test\nDescription: test\n")
	path = filepath.Join(t.TempDir(), "nsfr.deb")
	runHostCommand(t, "dpkg-deb", "-Znone", "--build", tree, path)
	return path
}

// scratchRoot is a directory in which dpkg confines the package's scripts. Their programs only log their command lines.
type scratchRoot struct {
	*testbed.Namespace
	path string
}

func newScratchRoot(n *testbed.Namespace) scratchRoot {
	root := scratchRoot{n, n.GetPath("root")}
	for _, file := range append(regexp.MustCompile(`/\S+`).FindAllString(runHostCommand(n.T, "ldd", "/bin/sh"), -1), "/bin/sh") {
		runHostCommand(n.T, "install", "-D", file, root.path+file)
	}
	for _, program := range []string{"getent", "useradd", "install", "systemctl"} {
		writeScript(n.T, root.path+"/bin/"+program, "#!/bin/sh\necho "+program+" \"$@\" >> /commands.log\n")
	}
	runHostCommand(n.T, "install", "-d", root.path+"/dev", root.path+"/run/systemd/system", root.path+"/var/lib/dpkg")
	runHostCommand(n.T, "install", "-d", "-o", "nobody", root.path+"/var/lib/nsfr")
	testbed.RequireNoError(n.T, os.Symlink(root.path+"/var/lib/nsfr", n.GetPath("state")))
	return root
}

func (r scratchRoot) installPackage(path string) {
	runHostCommand(r.T, "dpkg", "--root", r.path, "--log", r.path+"/dpkg.log", "--install", path)
}

// getUnitCommand returns the command line of key in the installed unit, with its environment and capabilities, as nobody.
func (r scratchRoot) getUnitCommand(key string) []string {
	unit := readFile(r.T, r.path+"/lib/systemd/system/nsfr.service")
	getValue := func(key string) string {
		return regexp.MustCompile("(?m)^" + key + "=(.*)$").FindStringSubmatch(unit)[1]
	}
	capabilities := strings.ToLower(strings.NewReplacer("CAP_", "+", " ", ",").Replace(getValue("AmbientCapabilities")))
	line := regexp.MustCompile(`([ =])/`).ReplaceAllString(getValue("Environment")+" "+getValue(key), "${1}"+r.path+"/")
	return strings.Fields(fmt.Sprintf("setpriv --reuid nobody --regid nogroup --clear-groups --no-new-privs --inh-caps %s "+
		"--ambient-caps %[1]s env -i %s", capabilities, line))
}

func TestPackageInstallsBesideTheRouterAndItsUnitUpgradesOnReload(t *testing.T) {
	n := connectUpgradeNetwork(t, 100)
	next := buildExecutable(t, nextVersions)
	oldPackage, newPackage := buildPackage(t, testbed.BinaryPath, "1"), buildPackage(t, next, "2")
	root := newScratchRoot(n.namespaces[1])
	root.installPackage(oldPackage)
	configPath, config := root.path+"/etc/nsfr/router.yaml", n.getConfig(1)
	testbed.RequireNoError(t, os.WriteFile(configPath, []byte(config), 0o644))
	root.Start("supervisor.log", slices.DeleteFunc(root.getUnitCommand("ExecStart"), func(argument string) bool {
		return argument == "--log-to-stderr" // finishLoad reads the log files.
	})...)
	n.startLoad(&testbed.Router{Namespace: root.Namespace})
	before := n.observeAll()
	observePIDs := func() (pids []string) {
		for _, process := range testbed.QueryRouter[[]api.Process](n.router, "show", "processes") {
			pids = append(pids, fmt.Sprintln(process.Name, process.PID))
		}
		return pids
	}
	supervisorPID := readFile(t, root.GetPath("state/pid"))
	for _, step := range []struct {
		packagePath, executable string
		protocolVersion         int
	}{{newPackage, next, fabric.TestVersion}, {oldPackage, testbed.BinaryPath, fabric.ProtocolVersion}} {
		pids := observePIDs()
		root.installPackage(step.packagePath)
		n.router.WaitUntilReady()
		requireEqual(t, pids, observePIDs())
		root.Run(root.getUnitCommand("ExecReload")...)
		n.requireUpgraded(step.executable, step.protocolVersion)
	}
	if output := root.Run(root.getUnitCommand("ExecReload")...); !strings.Contains(output, "already runs") {
		t.Errorf("a reload without an installation has printed %q", output)
	}
	n.finishLoad()
	requireEqual(t, before, n.observeAll())
	requireEqual(t, []string{supervisorPID, config}, []string{readFile(t, root.GetPath("state/pid")), readFile(t, configPath)})
	calls := regexp.MustCompile("systemctl .*").FindAllString(readFile(t, root.path+"/commands.log"), -1)
	if !slices.Equal(slices.Compact(calls), []string{"systemctl daemon-reload"}) {
		t.Errorf("the package's scripts have run %q, expected only daemon-reload", calls)
	}
}
