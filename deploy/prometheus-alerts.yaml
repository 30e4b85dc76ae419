# Alert rules for servers that are scraped under a job whose name starts with "penstock", one job per cluster.
# increase() ignores the first value of a series, so each rule on a counter also tests that value.
groups:
  - name: penstock
    rules:
      - alert: PenstockServerDown
        expr: up{job=~"penstock.*"} == 0 or penstock_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has not joined its cluster"
      - alert: PenstockServerSlow
        expr: max by (job, server, cause) (penstock_server_slow) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has a slow {{ $labels.cause }} and holds no primaries; see penstock status"
      - alert: PenstockNoLeader
        expr: max by (job) (penstock_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no leader, so there are no changes and no failovers"
      - alert: PenstockNodeError
        expr: max by (job, node) (penstock_node_error) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports an error, which penstock status shows"
      - alert: PenstockNodeSilent
        expr: >-
          sum by (job, node) (increase(penstock_node_input_records_total[2m])) > 0
          and sum by (job, node) (increase(penstock_node_output_records_total[2m])) == 0
          and sum by (job, node) (max_over_time(penstock_node_output_records_total[1d] offset 2m)) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has read records for 2 minutes without an output; check penstock history"
      - alert: PenstockOutputDropped
        expr: >-
          sum by (job, node) (increase(penstock_node_input_records_total[2m]))
          / (sum by (job, node) (increase(penstock_node_source_records_total[2m])) >= 100)
          < 0.8 * (sum by (job, node) (increase(penstock_node_input_records_total[10m] offset 15m)) >= 500)
          / (sum by (job, node) (increase(penstock_node_source_records_total[10m] offset 15m)) > 0)
          and max by (job, node) (penstock_node_revision) > max by (job, node) (penstock_node_revision offset 15m)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has lost over 20% of its share of the records since a change; check penstock history"
      - alert: PenstockDeadLetters
        expr: >-
          sum by (job, node) (
            increase(penstock_node_failed_records_total[5m]) > 0
            or (penstock_node_failed_records_total > 0
              unless last_over_time(penstock_node_failed_records_total[2m] offset 5m))
          )
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} sends records to the dead-letter log"
      - alert: PenstockBacklogOld
        expr: max by (job, node) (penstock_log_backlog_age_seconds{node!="dead-letters"}) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A consumer of {{ $labels.node }} lags by {{ $value | humanizeDuration }}"
      - alert: PenstockLogAlmostFull
        expr: max by (job, node) (penstock_log_backlog_ratio) > 0.8
        labels: {severity: critical}
        annotations:
          summary: "A log of {{ $labels.node }} is {{ $value | humanizePercentage }} full"
      - alert: PenstockRetentionShort
        expr: max by (job, node) (penstock_retention_evicted) > 0
        labels: {severity: warning}
        annotations:
          summary: "A lack of disk space has shortened the retention of {{ $labels.node }}"
      - alert: PenstockGarbageCollectionHigh
        expr: rate(penstock_gc_seconds_total[5m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends {{ $value | humanizePercentage }} of its time in garbage collection"
      - alert: PenstockInternalErrors
        expr: >-
          sum by (job, instance) (
            increase(penstock_http_requests_total{status="500"}[5m]) > 0
            or (penstock_http_requests_total{status="500"} > 0
              unless last_over_time(penstock_http_requests_total{status="500"}[2m] offset 5m))
          )
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers with internal errors, whose causes are in its log"
