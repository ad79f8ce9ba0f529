package api

import (
	"context"
	"strconv"
	"time"

	"nsfr/internal/wire/route"
)

func (h *processorHandler) collectMetrics(ctx context.Context, sink metricSink) {
	role := h.backend.GetRole()
	sink.addFlag("processor_active", "Whether this processor is active.", role.Role == RoleActive)
	sink.addGauge("epoch", epochHelp, float64(role.Epoch.Counter))
	if role.Role != RoleActive {
		return
	}
	redundancy, redundancyError := h.backend.GetRedundancy(ctx)
	if redundancyError == nil {
		addRedundancyMetrics(sink, &redundancy)
	}
	summary, summaryError := h.getSummary(ctx)
	if summaryError == nil {
		addBGPMetrics(sink, &summary)
	}
	h.addRPKIMetrics(ctx, sink)
	if stations, err := h.backend.ListBMPStations(ctx); err == nil {
		addBMPMetrics(sink, stations)
	}
	sink.addFlag("scrape_complete", "Whether the active processor reported all of its state.", redundancyError == nil && summaryError == nil)
}

const epochHelp = "The counter of the highest epoch that this process knows."

func addRedundancyMetrics(sink metricSink, redundancy *Redundancy) {
	sink.addFlag("standby_synchronized", "Whether the standby can take over after a crash.", redundancy.StandbySynchronized)
	sink.addFlag("switchover_ready", "Whether the standby is ready for a planned switchover.", redundancy.Ready)
	sink.addGauge("checkpoint_lag_updates", "Updates by which the standby's checkpoint trails.", float64(redundancy.CheckpointLag))
	sink.addGauge("config_revision", "The revision of the committed config.", float64(redundancy.ConfigRevision))
	sink.addFlag("supervisor_lost", "Whether no supervisor would respawn a process.", redundancy.SupervisorLost)
	sink.addFlag("nonstop_routing_enabled", "The bgp.nonstop_routing setting.", redundancy.NonstopRouting)
	sink.addFlag("nonstop_routing_ready", "Whether the standby could continue every established session.", redundancy.NonstopRoutingReady)
	sink.addGauge("unprotected_sessions", "Established sessions that a switchover would not continue.", float64(len(redundancy.UnprotectedSessions)))
	addSwitchoverMetrics(sink, redundancy.Switchovers)
	for _, card := range redundancy.Cards {
		sink := sink.withLabel("card", strconv.Itoa(card.Slot))
		sink.addFlag("card_reachable", "Whether the card is reachable over the fabric.", card.Reachable)
		sink.addFlag("card_synchronized", "Whether the card follows the FIB stream.", card.Synchronized)
		sink.addGauge("card_fib_lag_batches", "FIB batches that the card has not acknowledged.", float64(card.FIBLag))
	}
	if recovery := redundancy.Recovery; recovery != nil {
		sink.addFlag("recovery_in_progress", "Whether the processor is in recovery mode.", recovery.InProgress)
		sink.addGauge("recovery_duration_seconds", "The duration of the last recovery, or of the current one so far.", recovery.GetDuration(time.Now()).Seconds())
		sink.addGauge("recovery_owed_markers", "End-of-RIB markers that recovery awaits.", float64(len(recovery.Pending)))
		sink.addGauge("recovery_unresolved_prefixes", "FIB entries whose source has not resent them.", float64(recovery.UnresolvedCount))
	}
}

// addSwitchoverMetrics derives no counter, because the history is bounded.
func addSwitchoverMetrics(sink metricSink, switchovers []Switchover) {
	const window = 15 * time.Minute
	recentFailureCount := 0
	for _, switchover := range switchovers {
		if switchover.Failure && time.Since(switchover.Time) < window {
			recentFailureCount++
		}
	}
	sink.addGauge("recent_unplanned_switchovers", "Switchovers after a failure in the last 15 minutes.", float64(recentFailureCount))
	if len(switchovers) == 0 {
		return
	}
	last := switchovers[len(switchovers)-1]
	sink = sink.withLabel("cause", last.Cause)
	sink.addGauge("last_switchover_timestamp_seconds", "The Unix time at which this epoch started.", float64(last.Time.UnixMilli())/1000)
	sink.addGauge("last_switchover_duration_seconds", "The time from the loss of the previous processor to the end of recovery.", last.DurationSeconds)
	for outcome, sessions := range last.ListOutcomes() {
		sink.withLabel("outcome", outcome).addGauge("last_switchover_sessions", "Sessions by their outcome in the last switchover.", float64(len(sessions)))
	}
}

func (s metricSink) withFamily(family route.Family) metricSink {
	return s.withLabel("afi", family.String()).withLabel("safi", "unicast")
}

func addBGPMetrics(sink metricSink, summary *BGPSummary) {
	sink = sink.withLabel("local_as", strconv.FormatUint(uint64(summary.AS), 10))
	for _, table := range summary.Tables {
		sink := sink.withFamily(table.Family)
		sink.addGauge("rib_prefixes", "Prefixes in the RIB.", float64(table.PrefixCount))
		sink.addGauge("rib_paths", "Paths in the RIB.", float64(table.PathCount))
	}
	for _, target := range summary.Drains {
		sink.withLabel("target", target.Name).addFlag("drained", "Whether the neighbor, port, card or router is drained.", true)
	}
	for _, neighbor := range summary.Neighbors {
		addNeighborMetrics(sink.withLabel("peer", neighbor.Address.String()).withLabel("peer_as", strconv.FormatUint(uint64(neighbor.AS), 10)), &neighbor)
	}
}

func addNeighborMetrics(sink metricSink, neighbor *Neighbor) {
	sink.addFlag("bgp_peer_up", "Whether the session is Established or Restarting.", neighbor.IsUp())
	sink.addFlag("bgp_peer_enabled", "Whether the config lets the session come up.", !neighbor.PortDisabled)
	sink.addFlag("bgp_peer_protected", "Whether the standby could continue the session's connection.", neighbor.Protected)
	sink.addGauge("bgp_peer_attribute_bytes", "The size of the distinct attribute sets in the Adj-RIB-In.", float64(neighbor.AttributeBytes))
	sink.addGauge("bgp_peer_attribute_bytes_limit", "The maximum_attribute_bytes setting.", float64(neighbor.MaximumAttributeBytes))
	sink.addFlag("bgp_peer_restarting", "Whether the session is in a graceful restart.", neighbor.State == StateRestarting)
	sink.addCounter("bgp_peer_flaps_total", "Times that the session went down.", neighbor.FlapCount)
	sink.addCounter("bgp_peer_restarts_total", "Graceful restarts of the session.", neighbor.RestartCount)
	sink.addCounter("bgp_peer_updates_received_total", "UPDATE messages received.", neighbor.Received.UpdateCount)
	sink.addCounter("bgp_peer_updates_sent_total", "UPDATE messages sent.", neighbor.Sent.UpdateCount)
	sink.addCounter("bgp_peer_updates_malformed_total", "UPDATE messages treated as withdrawals.", neighbor.MalformedUpdateCount)
	for _, family := range neighbor.Families {
		sink := sink.withFamily(family.Family)
		sink.addGauge("bgp_peer_prefixes_received", "Prefixes in the Adj-RIB-In.", float64(family.ReceivedCount))
		sink.addGauge("bgp_peer_prefixes_accepted", "Received prefixes that were not rejected.", float64(family.AcceptedCount))
		sink.addGauge("bgp_peer_prefixes_advertised", "Prefixes in the Adj-RIB-Out.", float64(family.AdvertisedCount))
		sink.addGauge("bgp_peer_prefixes_stale", "Prefixes retained for a restart and not yet resent.", float64(family.StaleCount))
		sink.addGauge("bgp_peer_prefixes_limit", "The maximum_prefixes setting.", float64(family.MaximumPrefixes))
		sink.addFlag("bgp_peer_prefixes_near_limit", "Whether the prefixes have reached warning_percent of the limit.",
			family.NearPrefixLimit)
		sink.addGauge("bgp_peer_stale_remaining_seconds", "Time until the stale prefixes expire, or 0.", family.StaleSecondsLeft)
	}
}

func (h cardHandler) collectMetrics(_ context.Context, sink metricSink) {
	const prefixesHelp = "Prefixes in the card's FIB."
	status := h.backend.GetCardStatus()
	sink.addGauge("epoch", epochHelp, float64(status.Epoch.Counter))
	sink.addFlag("card_ready", "Whether the card's ports may come up.", status.Ready)
	sink.addFlag("card_processor_live", "Whether the card has contact with an active processor.", status.ProcessorLive)
	sink.addCounter("card_stale_epoch_messages_total", "Messages rejected for a lower epoch.", status.StaleEpochCount)
	sink.addGauge("card_socket_buffer_bytes", "The buffer size that the kernel grants a packet socket.", float64(status.SocketBufferBytes))
	sink.addGauge("card_unreachable_cards", "Live cards that do not answer this card's packets.", float64(len(status.UnreachableCards)))
	sink.addGauge("card_grace_deadlines", "Grace deadlines that are running on the card.", float64(len(status.Deadlines)))
	sink.withFamily(route.IPv4).addGauge("fib_prefixes", prefixesHelp, float64(status.IPv4PrefixCount))
	sink.withFamily(route.IPv6).addGauge("fib_prefixes", prefixesHelp, float64(status.IPv6PrefixCount))
	sink.addCounter("fib_changes_total", "FIB entries installed, changed or removed.", status.FIBChangeCount)
	for cause, count := range status.DropCounts {
		sink.withLabel("cause", cause).addCounter("card_packets_dropped_total", "Packets that the card dropped.", count)
	}
	for _, port := range status.Ports {
		sink := sink.withLabel("port", port.Name)
		sink.addFlag("port_up", "Whether the port is up.", port.Up)
		sink.addCounter("port_packets_received_total", "Packets received on the port.", port.ReceivedPacketCount)
		sink.addCounter("port_packets_sent_total", "Packets sent on the port.", port.SentPacketCount)
		sink.addCounter("port_bytes_received_total", "Bytes of the IP packets received on the port.", port.ReceivedBytes)
		sink.addCounter("port_bytes_sent_total", "Bytes of the IP packets sent on the port.", port.SentBytes)
	}
	for _, adjacency := range status.ISISAdjacencies {
		sink := sink.withLabel("port", adjacency.Port)
		sink.addFlag("isis_adjacency_up", "Whether the IS-IS adjacency is in use.", adjacency.State == "Up" && !adjacency.AwaitsBFD)
		sink.addCounter("isis_adjacency_ups_total", "Transitions of the IS-IS adjacency to Up.", adjacency.UpCount)
	}
	for _, session := range status.BFDSessions {
		sink := sink.withLabel("port", session.Port).withLabel("peer", session.Peer.String())
		sink.addFlag("bfd_peer_up", "Whether the BFD session is Up.", session.State == BFDStateUp)
		sink.addCounter("bfd_peer_failures_total", "Transitions of the BFD session from Up to Down.", session.DownCount)
	}
}
