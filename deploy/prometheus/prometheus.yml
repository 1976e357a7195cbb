global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lattice
    scheme: https
    authorization:
      # Only the secret of: lattice api-keys create prometheus --scope monitor
      credentials_file: lattice-api-key
    tls_config:
      ca_file: lattice-ca.pem
    static_configs:
      - targets: ["node0.example:8443", "node1.example:8443"]
