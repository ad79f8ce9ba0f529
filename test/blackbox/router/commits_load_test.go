//go:build blackbox

package router

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var memberCount = 2 + fullCardCount

// operation is one recorded API request. status is 0 without a response.
type operation struct {
	kind, requestID    string
	expectedRevision   int
	isConfirmed        bool
	startTime, endTime time.Time
	status             int
	response           revisionResponse
}

// findActiveSlot returns -1 if no processor says that it is active.
func (r *router) findActiveSlot() int {
	activeSlot, highestCounter := -1, 0
	for slot := range 2 {
		var role struct {
			Role  string
			Epoch struct{ Counter int }
		}
		if r.callAPI(100*time.Millisecond, slot, "/v1/role", nil, &role); role.Role == "active" && role.Epoch.Counter > highestCounter {
			activeSlot, highestCounter = slot, role.Epoch.Counter
		}
	}
	return activeSlot
}

// mountSmallDisk mounts a tmpfs of 32 MiB at path.
func mountSmallDisk(t *testing.T, path string) {
	os.MkdirAll(path, 0o700)
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, "size=32m,mode=700"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Unmount(path, syscall.MNT_DETACH) })
}

// fillSmallDisk requires that directory is from mountSmallDisk.
func fillSmallDisk(directory string) (freeSpace func()) {
	os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 33<<20), 0o600)
	return func() { os.Remove(filepath.Join(directory, "filler")) }
}

// TestCommitsUnderRandomFaults records concurrent config requests during faults, and checks the record against the history.
func TestCommitsUnderRandomFaults(t *testing.T) {
	seed := uint64(getIntegerSetting("SEED", 1))
	r := newSerialFullRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	proxy := r.addFabricProxies()
	r.startRouter()
	r.stopSupervisor(syscall.SIGTERM)
	for memberIndex := range memberCount {
		path := r.getStatePath(getMemberName(memberIndex))
		os.Rename(path, path+".copy")
		mountSmallDisk(t, path)
		exec.Command("cp", "-a", path+".copy/.", path).Run()
	}
	r.startSupervisor()
	r.config["name"], r.config["routes"] = "REQUEST_ID", []fields{{"prefix": "PREFIX", "discard": true, "originate": true}}
	template := r.getConfigText()
	delete(r.config, "routes")
	getPrefix := func(requestID string) netip.Prefix {
		var index int
		fmt.Sscanf(requestID, "request-%d", &index)
		return generatePrefixes(index, 1)[0]
	}

	var mutex sync.Mutex
	var pauseLock sync.RWMutex
	var operations []operation
	history := map[int]revisionResponse{}
	readHistory := func(slot int) {
		var entries []revisionResponse
		r.callAPI(time.Second, slot, "/v1/config/history", nil, &entries)
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range entries {
			if known, isKnown := history[entry.Revision]; isKnown && (known.RequestID != entry.RequestID || !known.Time.Equal(entry.Time)) {
				t.Errorf("revision %d changed from %+v to %+v", entry.Revision, known, entry)
			}
			history[entry.Revision] = entry
		}
	}
	var isStopped atomic.Bool
	var requestCount atomic.Int64
	var clients sync.WaitGroup
	defer clients.Wait()
	defer isStopped.Store(true)
	for clientIndex := range uint64(5) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 10+clientIndex))
			var o operation
			for slot, lastRevision, isRetry := 0, 1, false; !isStopped.Load(); time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond) {
				if !isRetry {
					o = operation{kind: []string{"commit", "commit", "read", "read"}[random.IntN(4)], requestID: fmt.Sprint("request-", requestCount.Add(1))}
					if o.isConfirmed = random.IntN(25) == 0; random.IntN(3) == 0 {
						o.expectedRevision = lastRevision
					}
					if random.IntN(200) == 0 {
						o.kind, o.isConfirmed = "confirm", false
					}
				}
				path, body := "/v1/config", any(nil)
				switch o.kind {
				case "commit":
					path, body = "/v1/config/commit", fields{
						"request_id": o.requestID, "expected_revision": o.expectedRevision, "confirm_seconds": map[bool]int{true: 1}[o.isConfirmed],
						"text": strings.NewReplacer("REQUEST_ID", o.requestID, "PREFIX", getPrefix(o.requestID).String()).Replace(template),
					}
				case "confirm":
					path, body = "/v1/config/confirm", fields{"request_id": o.requestID, "revision": o.expectedRevision}
				}
				pauseLock.RLock()
				o.startTime, o.response = time.Now(), revisionResponse{}
				timeout := []time.Duration{3 * time.Second, 3 * time.Second, time.Duration(1+random.IntN(30)) * time.Millisecond}[random.IntN(3)]
				o.status, _ = r.callAPI(timeout, slot, path, body, &o.response)
				o.endTime = time.Now()
				pauseLock.RUnlock()
				var parsed struct{ Name string }
				json.Unmarshal([]byte(o.response.Text), &parsed)
				o.response.Text = parsed.Name
				mutex.Lock()
				operations = append(operations, o)
				mutex.Unlock()
				lastRevision = max(lastRevision, o.response.Revision)
				isRetry = o.kind != "read" && (o.status == 0 || o.status >= 500) && random.IntN(10) > 0
				if o.status == 0 || o.status == http.StatusServiceUnavailable {
					slot = 1 - slot
				} else if random.IntN(50) == 0 {
					readHistory(slot)
				}
			}
		})
	}

	random, faultCounts := rand.New(rand.NewPCG(seed, 0)), map[string]int{}
	for deadline := time.Now().Add(time.Duration(getIntegerSetting("SECONDS", 120)) * time.Second); time.Now().Before(deadline) && !t.Failed(); {
		var repairs []func()
		var names []string
		hasLostProcessorDisk, lostDiskCount := false, 0
		for range 1 + random.IntN(4) {
			time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
			active := max(r.findActiveSlot(), 0)
			target := []int{active, active, 1 - active, 2 + random.IntN(fullCardCount)}[random.IntN(4)]
			name, directory := getMemberName(target), r.getStatePath(getMemberName(target), "redundancy")
			kinds := strings.Fields("kill terminate hold pause pause isolate cut cut switchover restart full empty old corrupt damage cards")
			kind := kinds[random.IntN(len(kinds))]
			if slices.Contains([]string{"empty", "old", "corrupt", "damage"}, kind) {
				if lostDiskCount++; hasLostProcessorDisk && target < 2 || lostDiskCount > min(2, (fullCardCount+4)/4) {
					continue
				}
				hasLostProcessorDisk = hasLostProcessorDisk || target < 2
			}
			damageFiles := func() {
				paths, _ := filepath.Glob(directory + "/*")
				for _, path := range paths {
					if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
						if random.IntN(2) == 0 {
							file.WriteAt([]byte("damage"), int64(random.IntN(60)))
						}
						file.Close()
					}
				}
			}
			switch kind {
			case "kill":
				r.signalProcessIfRunning(name, syscall.SIGKILL)
			case "terminate":
				r.signalProcessIfRunning(name, syscall.SIGTERM)
			case "hold":
				repairs = append(repairs, r.stopProcess(name))
			case "cards":
				for _, card := range random.Perm(fullCardCount)[:1+random.IntN(fullCardCount)] {
					r.signalProcessIfRunning(getMemberName(2+card), syscall.SIGKILL)
				}
			case "pause":
				r.signalProcessIfRunning(name, syscall.SIGSTOP)
				repairs = append(repairs, func() { r.signalProcessIfRunning(name, syscall.SIGCONT) })
			case "isolate", "cut":
				for other := range memberCount {
					if kind == "isolate" || random.IntN(2) == 0 {
						proxy.setCut(target, other, true)
						repairs = append(repairs, func() { proxy.setCut(target, other, false) })
					}
				}
			case "switchover":
				r.callAPI(time.Second, active, "/v1/switchover", fields{"force": true}, new(any))
			case "restart":
				syscall.Kill(-r.getSupervisor().command.Process.Pid, syscall.SIGKILL)
				time.Sleep(300 * time.Millisecond)
				r.startSupervisor()
			case "full":
				repairs = append(repairs, fillSmallDisk(r.getStatePath(name)))
			case "damage":
				damageFiles()
			default:
				releaseHold := r.stopProcess(name)
				if kind == "corrupt" {
					damageFiles()
				} else if os.RemoveAll(directory); kind == "old" {
					exec.Command("cp", "-a", r.getStatePath(name+".copy", "redundancy"), directory).Run()
				}
				releaseHold()
			}
			names = append(names, kind+" "+name)
			faultCounts[kind]++
		}
		time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
		for _, index := range random.Perm(len(repairs)) {
			repairs[index]()
			time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		}
		pauseLock.Lock()
		var problem string
		startTime := time.Now()
		if !pollCondition(25*time.Second, func() bool {
			var status redundancyStatus
			var current revisionResponse
			var parsed struct{ Name string }
			active := max(r.findActiveSlot(), 0)
			r.callAPI(time.Second, active, "/v1/redundancy", nil, &status)
			r.callAPI(time.Second, active, "/v1/config", nil, &current)
			if problem = fmt.Sprintf("%+v, deadline %v", status, current.ConfirmDeadline); !status.Ready || !current.ConfirmDeadline.IsZero() {
				return false
			}
			readHistory(active)
			if json.Unmarshal([]byte(current.Text), &parsed); parsed.Name == "" {
				return current.Revision > 0
			}
			for revision := max(1, current.Revision-49); revision < current.Revision; revision++ {
				if status, _ := r.callAPI(time.Second, active, fmt.Sprint("/v1/config?revision=", revision), nil, new(any)); status != http.StatusOK {
					problem = fmt.Sprintf("revision %d of %d has status %d", revision, current.Revision, status)
					return false
				}
			}
			for card := range fullCardCount {
				var entry fibEntry
				if _, err := r.callAPI(time.Second, 2+card, "/v1/fib", nil, &entry); err != nil || entry.Prefix != getPrefix(parsed.Name) {
					problem = fmt.Sprintf("card %d has %v (%v), expected only %v", card, entry, err, getPrefix(parsed.Name))
					return false
				}
			}
			problem = fmt.Sprintf("the neighbor has %d routes, expected only %v", receiver.countRoutes(), getPrefix(parsed.Name))
			return receiver.countRoutes() == 1 && receiver.getRoute(getPrefix(parsed.Name)) != nil
		}) {
			t.Errorf("no convergence after %v: %s", names, problem)
			r.saveState(fmt.Sprint("load-", seed))
		} else if time.Since(startTime) > 4*time.Second {
			t.Logf("convergence after %v took %v", names, time.Since(startTime))
		}
		if name := getMemberName(random.IntN(3)); !t.Failed() {
			os.RemoveAll(r.getStatePath(name+".copy", "redundancy"))
			exec.Command("cp", "-a", r.getStatePath(name, "redundancy"), r.getStatePath(name+".copy")).Run()
		}
		pauseLock.Unlock()
	}
	isStopped.Store(true)
	clients.Wait()
	readHistory(max(r.findActiveSlot(), 0))
	t.Logf("faults: %v", faultCounts)
	checkOperations(t, operations, history)
}

func checkOperations(t *testing.T, operations []operation, history map[int]revisionResponse) {
	requests, mayHaveEffect, statusCounts := map[string]operation{}, map[string]bool{}, map[string]int{}
	for _, o := range operations {
		requests[o.requestID] = o
		mayHaveEffect[o.requestID] = mayHaveEffect[o.requestID] || o.status == 0 || o.status == http.StatusOK || o.status == http.StatusGatewayTimeout
		statusCounts[fmt.Sprint(o.kind, " ", o.status)]++
	}
	names, revisions, isPending, confirmedName, rollbackCount := map[int]string{}, map[string]int{}, false, "", 0
	for revision := 2; revision <= len(history); revision++ {
		entry := history[revision]
		request := requests[entry.RequestID]
		switch {
		case entry.RequestID == "":
			assertEqual(t, fmt.Sprint("a pending confirmation before the rollback ", revision), isPending, true)
			names[revision], rollbackCount = confirmedName, rollbackCount+1
		case !mayHaveEffect[entry.RequestID] || revisions[entry.RequestID] != 0 || request.expectedRevision != 0 && request.expectedRevision != revision-1:
			t.Errorf("revision %d is from a refused, repeated or conflicting request: %+v", revision, request)
		case request.kind == "confirm":
			names[revision] = names[revision-1]
		case isPending && (!request.isConfirmed || request.expectedRevision == 0):
			t.Errorf("revision %d replaced one that awaited confirmation", revision)
		default:
			names[revision] = entry.RequestID
		}
		if revisions[entry.RequestID], isPending = revision, request.isConfirmed; !isPending {
			confirmedName = names[revision]
		}
	}
	succeeded := slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return o.status != http.StatusOK })
	for _, o := range succeeded {
		if o.kind == "read" {
			assertEqual(t, fmt.Sprint("the name in revision ", o.response.Revision), o.response.Text, names[o.response.Revision])
			if lateness := o.startTime.Sub(o.response.ConfirmDeadline); !o.response.ConfirmDeadline.IsZero() && lateness > 2*time.Second {
				t.Logf("revision %d was read %v after its deadline", o.response.Revision, lateness)
			}
		} else {
			assertEqual(t, "the revision of the acknowledged "+o.requestID, revisions[o.requestID], o.response.Revision)
		}
		if (o.kind == "read" || o.kind == "commit" && !o.response.Duplicate) && slices.ContainsFunc(succeeded, func(earlier operation) bool {
			return earlier.response.Revision > o.response.Revision && earlier.endTime.Before(o.startTime)
		}) {
			t.Errorf("a later revision was returned before the start of %+v", o)
		}
	}
	t.Logf("%d revisions, %d automatic rollbacks, responses: %v", len(history), rollbackCount, statusCounts)
}
