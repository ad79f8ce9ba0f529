//go:build blackbox

package router

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// checkCredentialsAfterRenumbering follows "Renumber a router" of docs/operations.md, which is the only way to revoke
// the token of the state directory. With hasMachines the router has three machines.
func checkCredentialsAfterRenumbering(t *testing.T, hasMachines bool) {
	r := newSerialRouter(t)
	readToken := func() string {
		token, err := os.ReadFile(r.getStatePath("token"))
		if err != nil {
			t.Fatal(err)
		}
		return string(token)
	}
	var previous string
	if hasMachines {
		cluster := newMachineCluster(r)
		cluster.startMachines()
		previous = readToken()
		for _, m := range cluster.machines {
			m.stopService()
			m.replaceDisk("")
		}
		if err := os.Remove(filepath.Join(r.directory, "credentials.pem")); err != nil {
			t.Fatal(err)
		}
		r.runCommand("credentials", "create", "--config", r.writeConfig())
		cluster.copySetupFiles()
		for _, m := range cluster.machines {
			m.startSupervisor()
		}
	} else {
		r.startRouter()
		previous = readToken()
		r.stopSupervisor(syscall.SIGTERM)
		if err := os.RemoveAll(r.getStatePath()); err != nil {
			t.Fatal(err)
		}
		r.startSupervisor()
	}
	r.waitUntilReady()
	if readToken() == previous {
		t.Error("the router has its previous token after the steps that change the credentials")
	}
}

func TestRenumberingChangesCredentials(t *testing.T) { checkCredentialsAfterRenumbering(t, true) }
func TestRenumberingChangesCredentialsControl(t *testing.T) {
	checkCredentialsAfterRenumbering(t, false)
}
