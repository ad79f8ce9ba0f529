# Prometheus alert rules. They expect the labels job="nsfr" and "router" on every
# target, as in prometheus.yaml. Test them with `promtool test rules alerts_test.yaml`.
groups:
  - name: nsfr
    rules:
      - alert: RouterDown
        expr: max by (router) (up{job="nsfr"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.router }} does not answer, or its supervisor is dead"

      - alert: NoActiveProcessor
        expr: max by (router) (nsfr_card_processor_live) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.router }} has no active processor and stops forwarding when the grace period ends"

      - alert: ProcessDown
        expr: nsfr_process_up == 0 or (up{job="nsfr"} == 0 and on (router) max by (router) (up{job="nsfr"}) == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.process $labels.instance }} of {{ $labels.router }} does not answer"

      - alert: ProcessCrashLoop
        expr: changes(process_start_time_seconds{job="nsfr"}[10m]) > 3
        labels: {severity: critical}
        annotations:
          summary: "{{ or $labels.process $labels.instance }} of {{ $labels.router }} restarted {{ $value }} times in 10 minutes"

      - alert: SupervisorDown
        expr: max by (router) (nsfr_supervisor_lost) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.router }} has no supervisor, so a process that exits is not respawned"

      - alert: SessionsUnprotected
        expr: max by (router) (nsfr_nonstop_routing_enabled - nsfr_nonstop_routing_ready) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A switchover of {{ $labels.router }} would interrupt sessions; `nsfr show redundancy` names them"

      - alert: StandbyNotReady
        expr: nsfr_switchover_ready == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} cannot switch over; `nsfr show redundancy` gives the reason"

      - alert: ProcessorFailed
        expr: max by (router) (nsfr_recent_unplanned_switchovers) > 0
        labels: {severity: warning}
        annotations:
          summary: "The active processor of {{ $labels.router }} failed; `nsfr show redundancy` gives the cause"

      - alert: RepeatedSwitchovers
        expr: max by (router) (nsfr_recent_unplanned_switchovers) > 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.router }} had {{ $value }} unplanned switchovers in 15 minutes"

      - alert: SlowRecovery
        expr: nsfr_recovery_duration_seconds > 60 and nsfr_recovery_in_progress == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} has been recovering for {{ $value | humanizeDuration }}"

      - alert: CardNotSynchronized
        expr: nsfr_card_synchronized == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Card {{ $labels.card }} of {{ $labels.router }} does not follow the FIB"

      - alert: BGPSessionDown
        expr: max by (router, peer, peer_as) (nsfr_bgp_peer_enabled - nsfr_bgp_peer_up) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The session of {{ $labels.router }} with {{ $labels.peer }} (AS {{ $labels.peer_as }}) is down"

      - alert: StaleRoutesExpiring
        expr: nsfr_bgp_peer_prefixes_stale > 0 and (0 < nsfr_bgp_peer_stale_remaining_seconds < 60)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} withdraws {{ $value }} stale routes of {{ $labels.peer }} within a minute"

      - alert: NearMaximumPrefixes
        expr: nsfr_bgp_peer_prefixes_received / (nsfr_bgp_peer_prefixes_limit > 0) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is at {{ $value | humanizePercentage }} of its prefix limit on {{ $labels.router }}"

      - alert: RPKICacheDown
        expr: nsfr_rpki_cache_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} gets no records from the RPKI cache {{ $labels.cache }}"

      - alert: NearMaximumAttributeBytes
        expr: nsfr_bgp_peer_attribute_bytes / (nsfr_bgp_peer_attribute_bytes_limit > 0) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is at {{ $value | humanizePercentage }} of its attribute limit on {{ $labels.router }}"

      - alert: BMPStationDown
        expr: nsfr_bmp_station_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} has no connection to {{ $labels.station }}; `nsfr show bmp` gives the reason"

      - alert: BFDFlapping
        expr: increase(nsfr_bfd_peer_failures_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "BFD on port {{ $labels.port }} of {{ $labels.router }} fails repeatedly"
