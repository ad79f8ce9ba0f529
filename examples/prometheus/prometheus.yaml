# One target for each router: its management.listen. All share a token with the role read.
# routers.pem is the certificate.pem of every router, one after the other.
global: {scrape_interval: 10s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: nsfr
    scheme: https
    tls_config: {ca_file: routers.pem, server_name: nsfr}
    authorization: {credentials_file: prometheus.token}
    static_configs:
      - {targets: ["10.200.0.1:17800"], labels: {router: edge-1}}
      - {targets: ["10.200.0.2:17800"], labels: {router: edge-2}}
