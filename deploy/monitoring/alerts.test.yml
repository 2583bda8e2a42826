# promtool test rules alerts.test.yml. Each alert fires for the instance "ill", and not for "well".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="well", job="tessa"}', values: "1x9 0"}
      - {series: 'up{instance="ill", job="tessa"}', values: "0x10"}
    alert_rule_test:
      - alertname: TessaDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", job: "tessa", severity: "critical"}
            exp_annotations: {summary: "ill does not answer."}
  - interval: 1m
    input_series:
      - {series: 'tessa_alarms{instance="well"}', values: "0x10"}
      - {series: 'tessa_alarms{instance="ill"}', values: "2x10"}
    alert_rule_test:
      - alertname: TessaAlarm
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", severity: "warning"}
            exp_annotations: {summary: "ill has an alarm. Its /health says what to do."}
  - interval: 1m
    input_series:
      - {series: 'tessa_gateway_overdue_keys{instance="well", member="1-ff00:0:111"}', values: "0x7 3x2"}
      - {series: 'tessa_gateway_overdue_keys{instance="ill", member="1-ff00:0:111"}', values: "3x10"}
    alert_rule_test:
      - alertname: TessaSentKeysUnsettled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", member: "1-ff00:0:111", severity: "critical"}
            exp_annotations: {summary: "Payments to 1-ff00:0:111 are still unknown after their deadlines. Ask that member."}
  - interval: 1m
    input_series:
      - {series: 'tessa_gateway_oldest_open_key_seconds{instance="well", member="1-ff00:0:111", direction="sent"}', values: "600x70"}
      - {series: 'tessa_gateway_oldest_open_key_seconds{instance="ill", member="1-ff00:0:111", direction="sent"}', values: "0+60x70"}
      - {series: 'tessa_gateway_outbox_messages{instance="well"}', values: "5000x70"}
      - {series: 'tessa_gateway_outbox_messages{instance="ill"}', values: "1x70"}
    alert_rule_test:
      - alertname: TessaStoredMessagesStuck
        eval_time: 70m
        exp_alerts:
          - exp_labels: {instance: "ill", member: "1-ff00:0:111", direction: "sent", severity: "warning"}
            exp_annotations: {summary: "A message to 1-ff00:0:111 has had no outcome for an hour. Its key's reason says why."}
  - interval: 1m
    input_series:
      - {series: 'tessa_gateway_oldest_open_key_seconds{instance="well", member="1-ff00:0:111", direction="received"}', values: "60x10"}
      - {series: 'tessa_gateway_oldest_open_key_seconds{instance="ill", member="1-ff00:0:111", direction="received"}', values: "0+60x10"}
    alert_rule_test:
      - alertname: TessaReceivedKeysUnsettled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", member: "1-ff00:0:111", direction: "received", severity: "critical"}
            exp_annotations: {summary: "The application has not decided payments from 1-ff00:0:111. Look them up, and run tessa gateway settle."}
  - interval: 1m
    input_series:
      - {series: 'tessa_gateway_payments_total{instance="well", member="1-ff00:0:111", direction="sent", outcome="acknowledged"}', values: "0+1000x10"}
      - {series: 'tessa_gateway_payments_total{instance="ill", member="1-ff00:0:111", direction="sent", outcome="acknowledged"}', values: "0+1000x10"}
      - {series: 'tessa_gateway_payments_total{instance="well", member="1-ff00:0:111", direction="sent", outcome="not_sent"}', values: "0+5x10"}
      - {series: 'tessa_gateway_payments_total{instance="ill", member="1-ff00:0:111", direction="sent", outcome="not_sent"}', values: "0+20x10"}
      - {series: 'tessa_gateway_payments_total{instance="well", member="1-ff00:0:111", direction="sent", outcome="rejected"}', values: "0+100x10"}
      - {series: 'tessa_gateway_payments_total{instance="ill", member="1-ff00:0:111", direction="sent", outcome="rejected"}', values: "0x10"}
    alert_rule_test:
      - alertname: TessaPaymentsFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", member: "1-ff00:0:111", severity: "critical"}
            exp_annotations: {summary: "Over 1% of the payments to 1-ff00:0:111 do not arrive."}
  - interval: 1m
    input_series:
      - {series: 'tessa_gateway_unserved_total{instance="well"}', values: "0x8 9x1"}
      - {series: 'tessa_gateway_unserved_total{instance="ill"}', values: "0+9x10"}
    alert_rule_test:
      - alertname: TessaGatewayFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", severity: "critical"}
            exp_annotations: {summary: "ill refuses new payments: it has no room, cannot write its log, or has no current names."}
  - interval: 1m
    input_series:
      - {series: 'tessa_gateway_log_fill_ratio{instance="well"}', values: "0.01+0.001x30"}
      - {series: 'tessa_gateway_log_fill_ratio{instance="ill"}', values: "0.3+0.001x30"}
    alert_rule_test:
      - alertname: TessaLogFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: "ill", severity: "warning"}
            exp_annotations: {summary: "ill will refuse payments, since the index of its keys stays in memory. Its /health says why."}
  - interval: 1m
    input_series:
      - {series: 'tessa_spare_paths{instance="well", to="1-ff00:0:111"}', values: "1x10"}
      - {series: 'tessa_spare_paths{instance="ill", to="1-ff00:0:111"}', values: "0x10"}
    alert_rule_test:
      - alertname: TessaNoSparePath
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", to: "1-ff00:0:111", severity: "warning"}
            exp_annotations: {summary: "ill has no spare path to 1-ff00:0:111, so a cut would stall payments."}
  - interval: 1m
    input_series:
      - {series: 'tessa_link_up{instance="well"}', values: "1x10"}
      - {series: 'tessa_link_up{instance="ill"}', values: "0x10"}
    alert_rule_test:
      - alertname: TessaLinkDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", severity: "warning"}
            exp_annotations: {summary: "A link of ill is down. tessa doctor names the cause."}
  - interval: 1m
    input_series:
      - {series: 'tessa_link_loss_ratio{instance="ill", link="1", direction="in"}', values: "0.02x10"}
      - {series: 'tessa_link_lossy{instance="ill", link="1", direction="in"}', values: "1x10"}
      - {series: 'tessa_link_loss_ratio{instance="ill", link="1", direction="out"}', values: "0.03x10"}
      - {series: 'tessa_link_lossy{instance="ill", link="1", direction="out"}', values: "0x10"}
    alert_rule_test:
      - alertname: TessaLinkLossy
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: "ill", link: "1", direction: "in", severity: "warning"}
            exp_annotations: {summary: "Link 1 of ill loses 2% of its packets, direction in. tessa doctor names its ends."}
  - interval: 1m
    input_series:
      - {series: 'tessa_link_wait_seconds{instance="well"}', values: "0x9 0.1"}
      - {series: 'tessa_link_wait_seconds{instance="ill"}', values: "0.1x10"}
    alert_rule_test:
      - alertname: TessaLinkFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", severity: "warning"}
            exp_annotations: {summary: "Packets queue for a link of ill."}
  - interval: 1m
    input_series:
      - {series: 'tessa_store_majority{instance="well"}', values: "1x10"}
      - {series: 'tessa_store_majority{instance="ill"}', values: "0x10"}
    alert_rule_test:
      - alertname: TessaMajorityLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: "ill", severity: "critical"}
            exp_annotations: {summary: "ill hears no majority of its member's replicas, so nothing is saved."}
