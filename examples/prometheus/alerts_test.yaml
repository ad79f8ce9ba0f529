rule_files: [alerts.yaml]
tests:
  - name: a dead router
    interval: 1m
    input_series:
      - {series: 'up{job="nsfr", router="a", instance="0"}', values: 0x12}
      - {series: 'up{job="nsfr", router="a", instance="1"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="RouterDown", severity="critical"}', value: 1}

  - name: one dead process
    interval: 1m
    input_series:
      - {series: 'up{job="nsfr", router="a", instance="0"}', values: 1x12}
      - {series: 'up{job="nsfr", router="a", instance="1"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="ProcessDown", severity="warning"}', value: 1}

  - name: one dead process behind the management endpoint
    interval: 1m
    input_series:
      - {series: 'up{job="nsfr", router="a"}', values: 1x12}
      - {series: 'nsfr_process_up{router="a", process="card-0"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="ProcessDown", severity="warning"}', value: 1}

  - name: a standby that keeps crashing
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="nsfr", router="a", instance="1"}', values: 0+60x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="ProcessCrashLoop", severity="critical"}', value: 1}

  - name: a dead supervisor
    interval: 1m
    input_series:
      - {series: 'nsfr_supervisor_lost{router="a"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SupervisorDown", severity="critical"}', value: 1}

  - name: one crash
    interval: 1m
    input_series:
      - {series: 'nsfr_recent_unplanned_switchovers{router="a"}', values: 0x10 1 1}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="ProcessorFailed", severity="warning"}', value: 1}

  - name: planned switchovers
    interval: 1m
    input_series:
      - {series: 'nsfr_epoch{router="a"}', values: 1+1x12}
      - {series: 'nsfr_recent_unplanned_switchovers{router="a"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []

  - name: a failed session beside a disabled one
    interval: 1m
    input_series:
      - {series: 'nsfr_bgp_peer_up{router="a", peer="x"}', values: 0x12}
      - {series: 'nsfr_bgp_peer_enabled{router="a", peer="x"}', values: 1x12}
      - {series: 'nsfr_bgp_peer_up{router="a", peer="y"}', values: 0x12}
      - {series: 'nsfr_bgp_peer_enabled{router="a", peer="y"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="BGPSessionDown", severity="warning"}', value: 1}

  - name: unprotected sessions
    interval: 1m
    input_series:
      - {series: 'nsfr_nonstop_routing_enabled{router="a"}', values: 1x12}
      - {series: 'nsfr_nonstop_routing_ready{router="a"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SessionsUnprotected", severity="warning"}', value: 1}
