# `understudy issue monitor NAME` writes this beside a monitor's credentials, with the addresses filled in.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: understudy-control
    scheme: https
    tls_config: &monitor
      ca_file: credentials/ca.pem
      cert_file: credentials/cert.pem
      key_file: credentials/key.pem
    static_configs:
      - targets: [CONTROL_DAEMONS]

  # The control daemons list the others, so a new machine is scraped with no change here.
  - job_name: understudy-node
    scheme: https
    tls_config: *monitor
    http_sd_configs: [NODE_DISCOVERY]

  - job_name: understudy-gateway
    http_sd_configs: [GATEWAY_DISCOVERY]
