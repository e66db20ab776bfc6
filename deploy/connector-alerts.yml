# For the job "tidewater-connector". Each description says what to do. Wake somebody for severity "page".
groups:
  - name: tidewater-connector
    rules:
      - alert: TidewaterConnectorDown
        expr: up{job="tidewater-connector"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The connector does not answer."
          description: >-
            Read the last line of its log. A start waits for the database, and a connector without a key
            exits when its pass has expired.

      - alert: TidewaterConnectorNotReady
        expr: tidewater_connector_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The feed stands still, or is behind. Credits reach you late."
          description: >-
            Ask `/v1/status` why. If `tidewater_connector_feed_lag_seconds` falls, it is catching up: wait.
            If it rises, check the database, your validator, and the connector's credential there.

      - alert: TidewaterConnectorWebhookFails
        expr: tidewater_connector_webhook_failing == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "A webhook takes no calls."
          description: "The log has its last error. Nothing is lost: the call is repeated until it is taken."

      - alert: TidewaterConnectorCallsFail
        expr: >-
          sum by (instance) (rate(tidewater_connector_calls_total{status=~"503|abandoned", path!="/v1/status"}[5m]))
          / sum by (instance) (rate(tidewater_connector_calls_total{path!="/v1/status"}[5m])) > 0.05
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over 5% of the calls get 503, or are given up."
          description: >-
            Their messages name the cause. Check the network with `tidewater status`, then the signers and
            the database. Callers must repeat each payment with the same key.

      - alert: TidewaterDirectoryExpires
        expr: tidewater_connector_directory_left_seconds < 3 * 86400
        labels: { severity: page }
        annotations:
          summary: "The directory of firms expires within three days. No other firm is called or heard after that."
          description: "Get a new file from its publisher, and put it in the place of the old one."
