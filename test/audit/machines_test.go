//go:build audit

package audit

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var (
	machineList      = flag.String("machines", "", "addresses of the machines of processor 0, processor 1 and this test, with commas")
	machineLossCount = flag.Int("machine-losses", 3, "number of machines that the operator destroys, with -machines")
)

// operatorTimeout bounds each wait for a step that the operator takes on another machine.
const operatorTimeout = 10 * time.Minute

// listMachines returns the addresses of -machines. The cards' machine has the index firstCard.
func listMachines() []string {
	return strings.FieldsFunc(*machineList, func(r rune) bool { return r == ',' })
}

// TestMachineLoss runs the cards and the clients. The operator starts and destroys the processors' machines, as the log asks.
func TestMachineLoss(t *testing.T) {
	if *machineList == "" {
		t.Skip("it needs -machines")
	}
	if len(listMachines()) != int(firstCard)+1 || !*nonstopRouting {
		t.Fatalf("-machines is %q and -nonstop-routing %t, expected three addresses and true", *machineList, *nonstopRouting)
	}
	configureRuntime()
	bed := startTestbed(t)
	bed.newStep(t, mainEdge).run(func(s *step) {
		startCold(s)
		s.waitForOperator("the router is ready", s.isReady)
	}, false)
	for range *machineLossCount {
		bed.newStep(t, mainEdge).run(loseActiveMachine, false)
	}
}

// loseActiveMachine also covers the return of the machine with an empty disk.
func loseActiveMachine(s *step) {
	for isLost := false; !isLost; {
		s.waitForOperator("the router is ready", s.isReady)
		s.failActive(func(active process) {
			s.waitForOperator(fmt.Sprintf("the machine of %s is destroyed", active), func() bool {
				var status redundancyStatus
				s.callAPI(queryTimeout, 1-active, "/v1/role", nil, &status)
				return status.Role == "active"
			})
			if isLost = !s.isAnswering(active); !isLost {
				s.Logf("%s still answers, so that takeover was needless", active)
			}
		})
	}
	s.waitForOperator("that machine is replaced", s.isReady)
}

func (r *router) isAnswering(p process) bool {
	return r.callAPI(heartbeatTimeout, p, "/v1/role", nil, new(any)) != 0
}

func (r *router) isReady() bool {
	for p := range firstCard {
		var status redundancyStatus
		if r.callAPI(queryTimeout, p, "/v1/redundancy", nil, &status); status.Role == "active" && status.NonstopRoutingReady {
			return true
		}
	}
	return false
}

func (s *step) waitForOperator(description string, condition func() bool) {
	s.Logf("waiting from %s until %s", roundTime(getTime()), description)
	waitWithTimeout(s.T, operatorTimeout, description, condition)
}

// joinMachines returns once the operator has started both processors' machines with copies of the config and the credentials.
func (r *router) joinMachines(t *testing.T) {
	if output, err := exec.Command(r.executable, "credentials", "create", "--config", r.configPath).CombinedOutput(); err != nil {
		t.Fatalf("nsfr credentials create: %v: %s", err, output)
	}
	directory := filepath.Dir(r.configPath)
	credentials, err := os.ReadFile(filepath.Join(directory, "credentials.pem"))
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(credentials)
	r.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "nsfr"}}}
	r.startSupervisor(t, "--machine", "cards")
	t.Logf("copy router.yaml and credentials.pem from %s to the processors' machines, and run nsfr router there", directory)
	waitWithTimeout(t, operatorTimeout, "both processors answer", func() bool { return r.isAnswering(0) && r.isAnswering(1) })
}

func getAPIURL(p process, path string) string {
	if machines := listMachines(); len(machines) > 0 {
		return fmt.Sprintf("https://%s:%d%s", machines[min(p, firstCard)], apiPort+int(p), path)
	}
	return fmt.Sprintf("http://%s%s", getEndpoint(1, apiPort+int(p)), path)
}
