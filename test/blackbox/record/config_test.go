//go:build blackbox

package record

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	importAccept = iota
	importPreferred
	importFiltered
)

const (
	exportAccept = iota
	exportTagged
	exportFiltered
)

// filteredPrefixCount is the number of prefix indexes, from 0, that the filtered policies reject.
const filteredPrefixCount = 4096

type neighborSettings struct {
	Import, Export                           int
	IsRemoved, IsPortRemoved, IsPortDisabled bool
	HasLongHoldTime                          bool
}

// settings is the variable part of the router's config.
type settings struct {
	FabricAddress   string
	Marker          string
	IsNonstop       bool
	HasStaticRoutes bool
	Neighbors       [64]neighborSettings
	// UsesHeartbeatTimeout keeps a stopped processor active for the whole heartbeat timeout, as in a router that is not ready.
	// It has no effect in a test with WithSilenceTimeout in its name.
	UsesHeartbeatTimeout bool
}

// isStaticPrefix reports whether HasStaticRoutes adds an originated discard route for the prefix.
func isStaticPrefix(prefixIndex int) bool { return prefixIndex%499 == 7 && prefixIndex < 20000 }

type configOperation struct {
	startTime, endTime time.Time
	isCommit           bool
	requestID          string
	outcome            string // "acknowledged", "refused" or "unknown"
	revision           int
	expectedRevision   int
	textHash           [32]byte
}

type configRecord struct {
	requestCount   atomic.Int64
	settingsByHash sync.Map
	mutex          sync.Mutex
	operations     []configOperation
	checkedCount   int
}

type revisionRecord struct {
	Revision        int
	RequestID       string `json:"request_id"`
	Text            string
	ConfirmDeadline time.Time `json:"confirm_deadline"`
}

func (s *speaker) buildTransport(portNumber uint16) fields {
	return fields{"local": netip.AddrPortFrom(s.routerHost, portNumber), "remote": netip.AddrPortFrom(s.speakerHost, portNumber)}
}

func getPortName(speakerIndex int) string { return fmt.Sprintf("port-%d", speakerIndex) }

func (r *router) renderConfig(current settings) string {
	var paths, ports, neighbors, routes []fields
	for from := range memberCount {
		for to := range memberCount {
			via := r.proxiedPaths[[2]int{from, to}]
			if via == "" {
				via = fmt.Sprintf("%s:%d", getPathAddress(from, to), fabricPort+to)
			}
			if from != to {
				paths = append(paths, fields{"from": getMemberName(from), "to": getMemberName(to), "via": via})
			}
		}
	}
	for _, s := range r.speakers {
		variable := current.Neighbors[s.index]
		port := fields{
			"name": getPortName(s.index), "card": s.card, "transport": s.buildTransport(packetPort), "bfd": fields{"disabled": true},
			"ipv4": fields{"address": s.localIPv4, "peer": s.peerIPv4}, "ipv6": fields{"address": s.localIPv6, "peer": s.peerIPv6}, "disabled": variable.IsPortDisabled,
		}
		if s.hasBFD {
			port["bfd"] = fields{"transport": s.buildTransport(bfdPort)}
		}
		neighbor := fields{
			"address": s.peerIPv4, "as": s.as, "families": []string{"ipv4", "ipv6"}, "passive": !s.isListener, "transport": s.buildTransport(bgpPort),
			"import": []string{"accept", "preferred", "filtered"}[variable.Import], "export": []string{"accept", "tagged", "filtered"}[variable.Export],
		}
		if s.isReflectorClient {
			neighbor["route_reflector_client"] = true
		}
		if variable.HasLongHoldTime {
			neighbor["hold_time"] = "120s"
		}
		if !variable.IsPortRemoved {
			if ports = append(ports, port); !variable.IsRemoved {
				neighbors = append(neighbors, neighbor)
			}
		}
	}
	chassis := fields{"card_count": cardCount, "fabric_paths": paths}
	if current.FabricAddress != "" {
		chassis = fields{"card_count": cardCount, "fabric": fmt.Sprintf("%s:%d", current.FabricAddress, fabricPort)}
	}
	neighbors[0]["description"] = "marker " + current.Marker
	config := fields{
		"as": routerAS, "router_id": "192.0.2.1", "ports": ports, "neighbors": neighbors,
		"chassis":      chassis,
		"bgp":          fields{"grace_period": r.gracePeriod.String(), "nonstop_routing": current.IsNonstop},
		"prefix_lists": fields{"filtered": []string{"10.0.0.0/16 le 32", "2001:db8:4000::/52 le 128"}},
		"policies": fields{
			"preferred": []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
			"tagged":    []fields{{"set": fields{"add_communities": []string{"64500:1"}}, "action": "accept"}},
			"filtered":  []fields{{"match": fields{"prefix_list": "filtered"}, "action": "reject"}, {"action": "accept"}},
		},
	}
	if current.UsesHeartbeatTimeout && !strings.Contains(r.t.Name(), "WithSilenceTimeout") {
		config["bgp"].(fields)["silence_timeout"] = "1s"
	}
	for prefixIndex := range min(len(r.plans), 20000) {
		if current.HasStaticRoutes && isStaticPrefix(prefixIndex) {
			routes = append(routes, fields{"prefix": getPrefix(prefixIndex), "discard": true, "originate": true})
			config["routes"] = routes
		}
	}
	text, _ := json.Marshal(config)
	r.configRecord.settingsByHash.Store(sha256.Sum256(text), current)
	return string(text)
}

func (c *configRecord) addOperation(operation configOperation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	operation.endTime = time.Now()
	c.operations = append(c.operations, operation)
}

// readConfig reads the committed config from the processor in slot, and records the result.
func (r *router) readConfig(slot int) (settings, revisionRecord, error) {
	startTime := time.Now()
	result, err := getValue[revisionRecord](r, slot, "/v1/config")
	if err != nil {
		return settings{}, result, err
	}
	textHash := sha256.Sum256([]byte(result.Text))
	r.configRecord.addOperation(configOperation{startTime: startTime, outcome: "acknowledged", revision: result.Revision, requestID: result.RequestID, textHash: textHash})
	current, isKnown := r.configRecord.settingsByHash.Load(textHash)
	if !isKnown {
		r.reportViolation("config-text", "revision %d has a text that no client has sent", result.Revision)
		return settings{}, result, fmt.Errorf("unknown text of revision %d", result.Revision)
	}
	return current.(settings), result, nil
}

// commitChange does one read-modify-write. After an unknown outcome it repeats the request until it is decided.
func (r *router) commitChange(change func(*settings), confirmTimeout time.Duration) (isAcknowledged bool) {
	current, base, err := r.readConfig(r.findActive())
	if err != nil || !base.ConfirmDeadline.IsZero() {
		return false
	}
	change(&current)
	current.Marker = fmt.Sprintf("request-%d", r.configRecord.requestCount.Add(1))
	text := r.renderConfig(current)
	operation := configOperation{startTime: time.Now(), isCommit: true, requestID: current.Marker, outcome: "refused", expectedRevision: base.Revision, textHash: sha256.Sum256([]byte(text))}
	request := fields{"text": text, "request_id": current.Marker, "expected_revision": base.Revision, "confirm_seconds": confirmTimeout.Seconds()}
	pollCondition(90*time.Second, func() bool {
		slot := r.findActive()
		if slot < 0 {
			return operation.outcome == "refused" || r.ctx.Err() != nil
		}
		switch status, body, _ := r.sendRequest(slot, "/v1/config/commit", request, 5*time.Second); status {
		case 200:
			var result revisionRecord
			json.Unmarshal(body, &result)
			operation.outcome, operation.revision = "acknowledged", result.Revision
		case 412:
			operation.outcome = "refused"
		case 409, 503:
		case 0, 504:
			operation.outcome = "unknown"
			r.addCount("commit attempts with an unknown outcome", 1)
		default:
			r.reportViolation("commit-status", "%s: status %d: %s", time.Now().Format(timeLayout), status, body)
			operation.outcome = "unknown"
			return true
		}
		return operation.outcome != "unknown"
	})
	r.configRecord.addOperation(operation)
	r.addCount("commits "+operation.outcome, 1)
	return operation.outcome == "acknowledged"
}

// checkConfigRecord checks the new operations against real-time order, each other and the router's history.
func (r *router) checkConfigRecord() {
	c := &r.configRecord
	c.mutex.Lock()
	operations := c.operations
	c.mutex.Unlock()
	history, err := getValue[[]revisionRecord](r, r.findActive(), "/v1/config/history")
	if err != nil {
		r.reportViolation("config-history", "%v", err)
		return
	}
	revisions, hashes := map[string]int{}, map[int][32]byte{}
	for _, entry := range history {
		if revisions[entry.RequestID] != 0 && entry.RequestID != "" {
			r.reportViolation("config-duplicate", "%s created the revisions %d and %d", entry.RequestID, revisions[entry.RequestID], entry.Revision)
		}
		revisions[entry.RequestID] = entry.Revision
	}
	for index, operation := range operations {
		if operation.outcome == "refused" && revisions[operation.requestID] != 0 {
			r.reportViolation("config-refused", "the refused %s is revision %d", operation.requestID, revisions[operation.requestID])
		}
		if operation.outcome != "acknowledged" {
			continue
		}
		if operation.requestID != "" && operation.revision >= history[0].Revision && revisions[operation.requestID] != operation.revision {
			r.reportViolation("config-lost", "%s was revision %d, and is %d in the history", operation.requestID, operation.revision, revisions[operation.requestID])
		}
		if operation.isCommit && operation.revision != operation.expectedRevision+1 {
			r.reportViolation("config-conflict", "%s expected revision %d and created %d", operation.requestID, operation.expectedRevision, operation.revision)
		}
		if hash, isSeen := hashes[operation.revision]; isSeen && hash != operation.textHash {
			r.reportViolation("config-fork", "revision %d had two texts", operation.revision)
		}
		if hashes[operation.revision] = operation.textHash; index < c.checkedCount {
			continue
		}
		for _, earlier := range operations[max(index-300, 0):index] {
			if earlier.outcome == "acknowledged" && earlier.endTime.Before(operation.startTime) && earlier.revision > operation.revision {
				r.reportViolation("config-stale-read", "%s: revision %d after revision %d", operation.startTime.Format(timeLayout), operation.revision, earlier.revision)
				break
			}
		}
	}
	r.addCount("config operations", len(operations)-c.checkedCount)
	c.checkedCount = len(operations)
}
