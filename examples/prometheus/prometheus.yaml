# One scrape config for each router, because each has its own token and
# certificate. Copy both from the router's state directory. Set chassis.api to an
# address that Prometheus can reach.
global: {scrape_interval: 10s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: edge-1
    scheme: https
    tls_config: {ca_file: edge-1/certificate.pem, server_name: nsfr}
    authorization: {credentials_file: edge-1/token}
    static_configs:
      - labels: {job: nsfr, router: edge-1}
        targets: ["192.0.2.1:17800", "192.0.2.1:17801", "192.0.2.1:17802", "192.0.2.1:17803", "192.0.2.1:17804",
                  "192.0.2.1:17805", "192.0.2.1:17806", "192.0.2.1:17807", "192.0.2.1:17808", "192.0.2.1:17809"]
  - job_name: edge-2
    scheme: https
    tls_config: {ca_file: edge-2/certificate.pem, server_name: nsfr}
    authorization: {credentials_file: edge-2/token}
    static_configs:
      - labels: {job: nsfr, router: edge-2}
        targets: ["192.0.2.2:17800", "192.0.2.2:17801", "192.0.2.2:17802", "192.0.2.2:17803", "192.0.2.2:17804",
                  "192.0.2.2:17805", "192.0.2.2:17806", "192.0.2.2:17807", "192.0.2.2:17808", "192.0.2.2:17809"]
