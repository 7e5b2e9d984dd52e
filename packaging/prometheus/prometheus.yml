# What to add to /etc/prometheus/prometheus.yml. docs/operations.md says where the two files come from.
rule_files:
  - /usr/share/gridvault/alerts.yml

scrape_configs:
  # One job for the whole grid: the rules match nodes with their coordinators by it.
  - job_name: gridvault
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/gridvault-authority.pem
      server_name: gridvault
    authorization:
      credentials_file: /etc/prometheus/gridvault-token
    static_configs:
      - targets: [c1.example.net:7421, c2.example.net:7421, c3.example.net:7421]
      - targets: [n1.example.net:7420, n2.example.net:7420]

  # Only where gridvault-sync.service runs.
  # - job_name: sync
  #   static_configs:
  #     - targets: [127.0.0.1:7422]
