# Prometheus alert rules. They expect the label "router" on every target, as in
# the scrape config of docs/api.md.
groups:
  - name: nsfr
    rules:
      - alert: NoActiveProcessor
        expr: max by (router) (nsfr_card_processor_live) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.router }} has no active processor and stops forwarding when the grace period ends"

      - alert: ProcessDown
        expr: up{job="nsfr"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The process at {{ $labels.instance }} of {{ $labels.router }} does not answer"

      - alert: StandbyNotReady
        expr: nsfr_switchover_ready == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} cannot switch over; `nsfr show redundancy` gives the reason"

      - alert: RepeatedSwitchovers
        expr: max by (router) (changes(nsfr_epoch[15m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.router }} changed epoch {{ $value }} times in 15 minutes"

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
        expr: max by (router, peer, peer_as) (nsfr_bgp_peer_up) == 0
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

      - alert: BFDFlapping
        expr: increase(nsfr_bfd_peer_failures_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "BFD on port {{ $labels.port }} of {{ $labels.router }} fails repeatedly"
