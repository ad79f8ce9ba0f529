package config

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"
	"unicode"

	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/route"
)

// Limits of a config.
const (
	MaximumCardCount     = 62
	MaximumPortCount     = 1000
	MaximumNeighborCount = 2000
	// minimumSilenceTimeout leaves each step of a probe 1 ms, the resolution of Go's timers.
	minimumSilenceTimeout = 10 * time.Millisecond
	// MaximumGracePeriod is the largest Restart Time that an OPEN can carry.
	MaximumGracePeriod = 4095 * time.Second

	processorCount        = 2
	maximumTextLength     = 255
	maximumReportedErrors = 20
)

const notAPeerFormat = "%s is not the peer address of any port, or another host in the subnet of an interface"

type path = yamlfile.Path

// validator collects the errors of a config whose defaults are filled in.
type validator struct {
	router     *Router
	portByPeer map[netip.Addr]*Port
	hostPort   *Port
	// errors prevent any use of the config, and refusals only a new commit.
	errors, refusals errorList
	patternTextSize  int
	checkedPatterns  map[string]bool
	disabledTerms    map[termID]bool
}

// errorList keeps the first errors and counts all.
type errorList struct {
	first []error
	count int
}

func (l *errorList) add(err error) {
	if l.count++; l.count <= maximumReportedErrors {
		l.first = append(l.first, err)
	}
}

func (l *errorList) join() error {
	if omittedCount := l.count - len(l.first); omittedCount > 0 {
		return errors.Join(append(l.first, fmt.Errorf("%d more errors", omittedCount))...)
	}
	return errors.Join(l.first...)
}

// checkCounts runs before any work for each port or neighbor.
func checkCounts(router *Router) error {
	var v validator
	v.require(len(router.Ports) <= MaximumPortCount, path{"ports"}, "has %d ports, but the limit is %d", len(router.Ports), MaximumPortCount)
	v.require(len(router.Interfaces) <= MaximumPortCount, path{"interfaces"},
		"has %d interfaces, but the limit is %d", len(router.Interfaces), MaximumPortCount)
	v.require(len(router.Neighbors) <= MaximumNeighborCount, path{"neighbors"},
		"has %d neighbors, but the limit is %d", len(router.Neighbors), MaximumNeighborCount)
	return v.errors.join()
}

func validate(router *Router, portByPeer map[netip.Addr]*Port, document *yamlfile.Document) error {
	v := validator{router: router, portByPeer: portByPeer, checkedPatterns: map[string]bool{}, disabledTerms: map[termID]bool{}}
	v.checkText(path{"name"}, router.Name)
	v.checkAS(path{"as"}, router.AS)
	v.checkIdentifier(path{"router_id"}, router.RouterID)
	if router.BGP.ClusterID != router.RouterID {
		v.checkIdentifier(path{"bgp", "cluster_id"}, router.BGP.ClusterID)
	}
	v.checkSeconds(path{"bgp", "grace_period"}, router.BGP.GracePeriod, time.Second, MaximumGracePeriod)
	silence := router.BGP.SilenceTimeout
	v.require(silence == 0 || silence >= minimumSilenceTimeout && silence <= time.Second, path{"bgp", "silence_timeout"},
		"%s is not from %s to 1s", silence, minimumSilenceTimeout)
	v.require(router.BGP.TotalBandwidthMbps >= 0, path{"bgp", "total_bandwidth_mbps"}, "%g is negative", router.BGP.TotalBandwidthMbps)
	v.require(router.BGP.CardInputMbps == 0 || router.BGP.CardInputMbps >= 1, path{"bgp", "card_input_mbps"}, "%g is below 1", router.BGP.CardInputMbps)
	v.require(router.BGP.MaximumPaths >= 0 && router.BGP.MaximumPaths <= route.MaxMultipathCount, path{"bgp", "maximum_paths"},
		"%d is not from 1 to %d", router.BGP.MaximumPaths, route.MaxMultipathCount)
	v.checkChassis(&router.Chassis)
	v.checkManagement()
	v.checkBMP()
	v.checkPorts()
	v.checkISIS()
	v.checkNeighbors()
	v.checkMaintenance()
	v.checkRoutes()
	v.checkPolicies()
	v.checkRPKI()
	if v.errors.count > 0 {
		return v.errors.join()
	}
	v.checkDocument(document)
	v.checkNewPolicies()
	v.checkNewRoutes()
	v.removeDisabledTerms()
	router.refusals = v.refusals.join()
	return nil
}

// require records an error unless condition holds, and returns condition.
func (v *validator) require(condition bool, field path, format string, arguments ...any) bool {
	if !condition {
		v.errors.add(yamlfile.Errorf(field, format, arguments...))
	}
	return condition
}

// refuse records an error that a committed config may have.
func (v *validator) refuse(field path, format string, arguments ...any) {
	v.refusals.add(yamlfile.Errorf(field, format, arguments...))
}

func (v *validator) checkText(field path, text string) {
	v.require(len(text) <= maximumTextLength, field, "has %d bytes, but the limit is %d", len(text), maximumTextLength)
	v.require(!strings.ContainsFunc(text, unicode.IsControl), field, "contains a line break or another control character")
}

func (v *validator) checkAS(field path, as uint32) {
	const asTrans = 23456
	v.require(as != 0, field, "an AS number from 1 to 4294967295 is required")
	v.require(as != asTrans, field, "AS %d is reserved (AS_TRANS, RFC 6793)", as)
}

func (v *validator) checkIdentifier(field path, identifier netip.Addr) {
	if v.require(identifier.IsValid(), field, "is required") {
		v.require(identifier.Is4() && !identifier.IsUnspecified(), field, "%s is not a nonzero IPv4 address", identifier)
	}
}

func (v *validator) checkSeconds(field path, value, minimum, maximum time.Duration) {
	v.require(value >= minimum && value <= maximum && value%time.Second == 0, field,
		"%s is not a whole number of seconds from %.0f to %.0f", value, minimum.Seconds(), maximum.Seconds())
}

func (v *validator) checkChassis(chassis *Chassis) {
	field := path{"chassis"}
	if !v.require(chassis.CardCount >= 1 && chassis.CardCount <= MaximumCardCount, field.With("card_count"),
		"%d is not from 1 to %d", chassis.CardCount, MaximumCardCount) {
		return
	}
	if chassis.HasMachines() {
		v.checkMachines(chassis)
	} else {
		v.checkChassisEndpoints(field, chassis)
	}

	processNames := map[string]bool{"processor-0": true, "processor-1": true}
	for slot := range chassis.CardCount {
		processNames[fmt.Sprintf("card-%d", slot)] = true
	}
	for index, fabricPath := range chassis.FabricPaths {
		field := field.With("fabric_paths", index)
		for _, name := range []string{fabricPath.From, fabricPath.To} {
			v.require(processNames[strings.ToLower(name)], field, "%q is not a process of this router, such as processor-0 or card-0", name)
		}
		v.checkEndpoint(field.With("via"), fabricPath.Via)
	}
}

func (v *validator) checkChassisEndpoints(field path, chassis *Chassis) {
	processCount := processorCount + chassis.CardCount
	v.checkEndpointRange(field.With("fabric"), chassis.Fabric, processCount)
	v.checkEndpointRange(field.With("api"), chassis.API, processCount)
	v.require(!chassis.Fabric.Addr().IsUnspecified(), field.With("fabric"),
		"%s is not an address that a process can dial", chassis.Fabric.Addr())
	distance := int(chassis.Fabric.Port()) - int(chassis.API.Port())
	sharesAddress := chassis.Fabric.Addr() == chassis.API.Addr() || chassis.API.Addr().IsUnspecified()
	v.require(!sharesAddress || max(distance, -distance) >= processCount, field.With("api"),
		"the %d ports from %s overlap those of the fabric at %s", processCount, chassis.API, chassis.Fabric)
}

func (v *validator) checkEndpoint(field path, endpoint netip.AddrPort) bool {
	return v.require(endpoint.IsValid(), field, "an address and port is required") &&
		v.require(endpoint.Port() != 0, field, "%s has port number 0", endpoint)
}

func (v *validator) checkEndpointRange(field path, first netip.AddrPort, count int) {
	if v.checkEndpoint(field, first) {
		v.require(int(first.Port())+count <= 1<<16, field, "the %d consecutive ports from %s exceed 65535", count, first)
	}
}

func (v *validator) checkRoutes() {
	seen, subnetOwners := make(map[netip.Prefix]bool, len(v.router.Routes)), v.router.indexSubnets()
	for index, static := range v.router.Routes {
		field, prefix := path{"routes", index}, static.Prefix
		if !v.require(prefix.IsValid(), field.With("prefix"), "is required") {
			continue
		}
		v.require(prefix == prefix.Masked(), field.With("prefix"), "%s has host bits set: its network is %s", prefix, prefix.Masked())
		v.require(!seen[prefix], field.With("prefix"), "%s already has a route", prefix)
		seen[prefix] = true
		switch owner, isSubnet := subnetOwners[prefix]; {
		case isSubnet:
			v.require(!static.NextHop.IsValid() && !static.Discard, field,
				"%s is the subnet of interface %q, so it takes neither next_hop nor discard", prefix, owner)
		case static.NextHop.IsValid():
			v.require(!static.Discard, field.With("discard"), "a discard route cannot have next_hop %s", static.NextHop)
			v.require(v.portByPeer[static.NextHop] != nil, field.With("next_hop"), notAPeerFormat, static.NextHop)
		default:
			v.require(static.Discard || v.hostPort != nil, field, "%s needs next_hop or discard, because no port has host: true", prefix)
		}
	}
}
