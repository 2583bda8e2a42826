# Prometheus alert rules. They expect every Tessa process to be scraped by the job "tessa".
groups:
  - name: tessa
    rules:
      - alert: TessaDown
        expr: up{job="tessa"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TessaAlarm
        expr: tessa_alarms > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an alarm. Its /health says what to do."
      - alert: TessaSentKeysUnsettled
        expr: tessa_gateway_overdue_keys > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Payments to {{ $labels.member }} are still unknown after their deadlines. Ask that member."
      - alert: TessaStoredMessagesStuck
        expr: |
          tessa_gateway_oldest_open_key_seconds{direction="sent"} > 3600
          and on (instance) tessa_gateway_outbox_messages > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A message to {{ $labels.member }} has had no outcome for an hour. Its key's reason says why."
      - alert: TessaReceivedKeysUnsettled
        expr: tessa_gateway_oldest_open_key_seconds{direction="received"} > 300
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The application has not decided payments from {{ $labels.member }}. Look them up, and run tessa gateway settle."
      - alert: TessaPaymentsFailing
        expr: |
          sum by (instance, member) (rate(tessa_gateway_payments_total{direction="sent", outcome=~"not_sent|unknown"}[5m]))
          / sum by (instance, member) (rate(tessa_gateway_payments_total{direction="sent"}[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the payments to {{ $labels.member }} do not arrive."
      - alert: TessaGatewayFull
        expr: rate(tessa_gateway_unserved_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new payments: it has no room, cannot write its log, or has no current names."
      - alert: TessaLogFilling
        expr: tessa_gateway_log_fill_ratio > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will refuse payments, since the index of its keys stays in memory. Its /health says why."
      - alert: TessaNoSparePath
        expr: tessa_spare_paths == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no spare path to {{ $labels.to }}, so a cut would stall payments."
      - alert: TessaLinkDown
        expr: tessa_link_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A link of {{ $labels.instance }} is down. tessa doctor names the cause."
      - alert: TessaLinkLossy
        expr: tessa_link_loss_ratio and tessa_link_lossy == 1
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.instance }} loses {{ $value | humanizePercentage }} of its packets, direction {{ $labels.direction }}. tessa doctor names its ends."
      - alert: TessaLinkFull
        expr: avg_over_time(tessa_link_wait_seconds[5m]) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Packets queue for a link of {{ $labels.instance }}."
      - alert: TessaMajorityLost
        expr: tessa_store_majority == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears no majority of its member's replicas, so nothing is saved."
