# Prometheus alerts for one cluster. Scrape every node, with an operator's key:
#
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: keelhaul
#       authorization: {credentials_file: /etc/prometheus/keelhaul.key}
#       static_configs: [{targets: ["a.example:7400", "b.example:7400", "c.example:7400"]}]
groups:
  - name: keelhaul-cluster
    rules:
      - alert: KeelhaulCannotAcceptJobs
        expr: (sum(keelhaul_ready) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node can accept jobs.
          description: A majority is down or cut off. `keelhaul status` says what each node waits for.

      - alert: KeelhaulOneFailureFromStopping
        expr: >
          sum(keelhaul_ready) < count(up{job="keelhaul"})
          and sum(keelhaul_ready) == floor(count(up{job="keelhaul"}) / 2) + 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Only a bare majority of nodes is ready.
          description: Bring nodes back, and restart none that is up.

      - alert: KeelhaulNodeNotReady
        expr: up{job="keelhaul"} == 0 or keelhaul_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or still recovering."
          description: Its /readyz gives the cause.

      - alert: KeelhaulOwnersKeepChanging
        expr: sum(changes(keelhaul_elections_won_total[10m])) > 3 * sum(keelhaul_shards_owned)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Shards keep changing owner.
          description: Look for packet loss between nodes, or a node that is short of CPU.

      - alert: KeelhaulDiskFilling
        expr: keelhaul_disk_full_in_seconds < 6 * 3600
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} fills in {{ $value | humanizeDuration }}."
          description: Add space or lower retention_s. Full disks mean busy replies.

      - alert: KeelhaulSlowDisk
        expr: >
          histogram_quantile(0.99,
            sum by (instance, le) (rate(keelhaul_sync_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99."

      - alert: KeelhaulInternalErrors
        expr: increase(keelhaul_requests_refused_total{code="internal"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} answered 500. Its log has the trace."

  - name: keelhaul-jobs
    rules:
      - alert: KeelhaulJobsLate
        expr: >
          1 - sum(rate(keelhaul_jobs_on_time_total[5m]))
            / sum(rate(keelhaul_jobs_completed_total[5m])) > 0.1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of completed jobs miss their deadline."

      - alert: KeelhaulJobsFailing
        expr: >
          sum by (code) (rate(keelhaul_jobs_failed_total{code!="cancelled"}[5m]))
            / scalar(sum(rate(keelhaul_jobs_accepted_total[5m]))) > 0.02
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of jobs fail with {{ $labels.code }}."
          description: "`keelhaul jobs --status failed` lists them."

      - alert: KeelhaulRefusingJobs
        expr: >
          sum(rate(keelhaul_requests_refused_total{code="busy"}[5m]))
            > 0.05 * sum(rate(keelhaul_jobs_accepted_total[5m]))
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Many submissions get a busy reply.
          description: Add servers to the model with the highest keelhaul_model_price.

      - alert: KeelhaulServersDown
        expr: >
          sum by (model) (keelhaul_servers{state="down"}) / sum by (model) (keelhaul_servers) > 0.2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the servers of {{ $labels.model }} are down."

      - alert: KeelhaulServersRejectOurKey
        expr: sum(rate(keelhaul_attempts_failed_total{fault="denied"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A model server refuses its key, path or model id.
          description: "`keelhaul check` names it."
