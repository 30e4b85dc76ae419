# Run with: promtool test rules deploy/prometheus-alerts.test.yaml
rule_files: [prometheus-alerts.yaml]
tests:
  - name: counters that increase only before their first scrape
    interval: 1m
    input_series:
      - series: 'penstock_node_failed_records_total{job="penstock", node="p.new"}'
        values: 500+0x10
      - series: 'penstock_node_failed_records_total{job="penstock", node="p.old"}'
        values: 0+0x6 1+0x3
      - series: 'penstock_http_requests_total{job="penstock", instance="a", status="500"}'
        values: 1+0x10
      - series: 'penstock_node_input_records_total{job="penstock", node="p.new"}'
        values: 100+100x10
      - series: 'penstock_node_output_records_total{job="penstock", node="p.new"}'
        values: 100+0x10
    alert_rule_test:
      - alertname: PenstockDeadLetters
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: penstock, node: p.new, severity: warning}
            exp_annotations: {summary: p.new sends records to the dead-letter log}
      - alertname: PenstockDeadLetters
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: penstock, node: p.old, severity: warning}
            exp_annotations: {summary: p.old sends records to the dead-letter log}
      - alertname: PenstockInternalErrors
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: penstock, instance: a, severity: warning}
            exp_annotations: {summary: "a answers with internal errors, whose causes are in its log"}
      - alertname: PenstockInternalErrors
        eval_time: 8m
        exp_alerts: []
      - alertname: PenstockNodeSilent
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: penstock, node: p.new, severity: critical}
            exp_annotations:
              summary: p.new has read records for 2 minutes without an output; check penstock history
  - name: a slow server
    interval: 1m
    input_series:
      - series: 'penstock_server_slow{job="penstock", instance="a", server="data-1", cause="disk"}'
        values: 1+0x3
    alert_rule_test:
      - alertname: PenstockServerSlow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: penstock, server: data-1, cause: disk, severity: warning}
            exp_annotations: {summary: data-1 has a slow disk and holds no primaries; see penstock status}
  - name: a drop after a change, a drop without a change, and less traffic after a change
    interval: 1m
    input_series:
      - series: 'penstock_node_input_records_total{job="penstock", instance="a", node="p.changed"}'
        values: 0+1000x30 30700+700x10
      - series: 'penstock_node_source_records_total{job="penstock", instance="a", node="p.changed"}'
        values: 0+1000x41
      - series: 'penstock_node_revision{job="penstock", instance="a", node="p.changed"}'
        values: 1+0x30 2+0x10
      - series: 'penstock_node_input_records_total{job="penstock", instance="a", node="p.unchanged"}'
        values: 0+1000x30 30700+700x10
      - series: 'penstock_node_source_records_total{job="penstock", instance="a", node="p.unchanged"}'
        values: 0+1000x41
      - series: 'penstock_node_revision{job="penstock", instance="a", node="p.unchanged"}'
        values: 1+0x41
      - series: 'penstock_node_input_records_total{job="penstock", instance="a", node="p.quiet"}'
        values: 0+1000x30 30200+200x10
      - series: 'penstock_node_source_records_total{job="penstock", instance="a", node="p.quiet"}'
        values: 0+1000x30 30200+200x10
      - series: 'penstock_node_revision{job="penstock", instance="a", node="p.quiet"}'
        values: 1+0x30 2+0x10
    alert_rule_test:
      - alertname: PenstockOutputDropped
        eval_time: 34m
        exp_alerts:
          - exp_labels: {job: penstock, node: p.changed, severity: critical}
            exp_annotations:
              summary: p.changed has lost over 20% of its share of the records since a change; check penstock history
