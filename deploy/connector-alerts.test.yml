# For `promtool test rules`: twenty healthy minutes raise no alert, and twenty bad ones raise all.
rule_files:
  - connector-alerts.yml
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - series: up{job="tidewater-connector"}
        values: 1x20 0x20
      - series: tidewater_connector_ready
        values: 1x20 0x20
      - series: tidewater_connector_directory_left_seconds
        values: 2000000x20 200000x20
      - series: tidewater_connector_webhook_failing
        values: 0x20 1x20
      - series: tidewater_connector_calls_total{path="/v1/payments", status="200"}
        values: 0+100x41
      - series: tidewater_connector_calls_total{path="/v1/payments", status="503"}
        values: 0+1x20 40+20x20
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 20m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: "{}", value: 5 }]
