# Prometheus alerts for one cluster. Scrape every node and runner, with an operator's key:
#
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: keelhaul
#       authorization: {credentials_file: /etc/prometheus/keelhaul.key}
#       static_configs: [{targets: ["a.example:7400", "b.example:7400", "c.example:7400"]}]
#
# The nodes decide what needs attention, and `keelhaul_alert` is the same list that
# `keelhaul status` and the dashboard show. docs/operations.md explains each `kind`.
groups:
  - name: keelhaul
    rules:
      - alert: KeelhaulNeedsAttentionNow
        expr: max by (kind, subject) (keelhaul_alert{severity="page"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.subject }}"
          description: This is costing jobs or safety. `keelhaul status` has the details.

      - alert: KeelhaulNeedsAttention
        expr: max by (kind, subject) (keelhaul_alert{severity="ticket"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.subject }}"
          description: "`keelhaul status` has the details."

      # The rest are what a node cannot report itself, or would report for too short a time.
      - alert: KeelhaulCannotAcceptJobs
        expr: (sum(keelhaul_ready) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node can accept jobs.
          description: A majority is down or cut off. `keelhaul status` says what each node waits for.

      - alert: KeelhaulNodeNotScraped
        expr: up{job="keelhaul"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus."

      - alert: KeelhaulInternalErrors
        expr: increase(keelhaul_requests_refused_total{code="internal"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} answered 500. Its log has the trace."
