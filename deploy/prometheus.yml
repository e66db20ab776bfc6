# The least that a Prometheus needs. The alerts and the dashboard rely on the job's name.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewater
    static_configs:
      - targets: ["127.0.0.1:7402"]
