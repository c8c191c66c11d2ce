# Alert rules for a Prometheus job named "splitrank" that scrapes every node's admin listener.
groups:
  - name: splitrank
    rules:
      - alert: SplitRankNodeDown
        # After a clean drain, you have a week to remove the node from the job.
        expr: up{job="splitrank"} == 0 unless on (instance) last_over_time(splitrank_node_leaving[7d]) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down. Restart or replace it before a second node fails."
      - alert: SplitRankNotScraped
        expr: absent(up{job="splitrank"})
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The job has no target, so no other SplitRank alert can fire."
      - alert: SplitRankGatewayNotReady
        expr: up{job="splitrank"} == 1 unless on (instance) splitrank_gateway_ready == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves no slates. Its log says what it waits for."
      - alert: SplitRankProcessStalled
        # The supervisor restarts a process that hangs, so this means that restarts do not help.
        expr: avg_over_time(splitrank_process_stalled[2m]) > 0.25
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} process on {{ $labels.instance }} hangs or keeps exiting. Read the node's log."
      - alert: SplitRankStoreMemberNotVoting
        expr: splitrank_store_members_not_voting > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not vote in the store. Stop no other store node, and run `splitrank store status`."
      - alert: SplitRankStoreUnavailable
        expr: splitrank_store_available == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to the store. Run `splitrank store status`."
      - alert: SplitRankStoreFilling
        expr: max by (group) (splitrank_store_usage_fraction) > 0.6
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Store group {{ $labels.group }} is over 60% of its quota. Uploads are refused at 70%."
      - alert: SplitRankShedding
        expr: avg_over_time(splitrank_gateway_shed_level[5m]) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sheds load. Add cores."
      - alert: SplitRankSlowRequests
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(splitrank_gateway_request_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Request p99 on {{ $labels.instance }} is above 100 ms."
      - alert: SplitRankTokensRefused
        expr: sum(rate(splitrank_gateway_refusals_total{code="invalid_token"}[5m])) > 0.01 * (sum(rate(splitrank_gateway_syncs_total[5m])) or vector(0))
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of requests carry an invalid token. Compare token-keys.json on the nodes and the backend, and check the clocks."
      - alert: SplitRankCertificateExpiring
        expr: splitrank_certificate_renewal_deadline_seconds < time()
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} is in the last quarter of its lifetime and expires within 14 days. Renew it."
      - alert: SplitRankHandshakesFailing
        # The constant ignores scanners on an idle node.
        expr: >-
          sum by (instance) (rate(splitrank_gateway_handshakes_total{result!="completed"}[5m]))
          > 0.1 + 0.1 * sum by (instance) (rate(splitrank_gateway_handshakes_total[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Over 10% of TLS handshakes on {{ $labels.instance }} fail. Check that devices trust gateway.crt."
      - alert: SplitRankUploadsRefused
        expr: >-
          sum(rate(splitrank_gateway_uploads_total{result="refused"}[10m]))
          > (sum(rate(splitrank_gateway_uploads_total{result="acknowledged"}[10m])) or vector(0))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Most uploads are refused. Run `splitrank status`."
      - alert: SplitRankPublicationStalled
        expr: (time() - max(splitrank_last_publication_time_seconds) > 3600) and (max(splitrank_pending_uploads) > 0)
        for: 35m
        labels: { severity: critical }
        annotations:
          summary: "Uploads are waiting, and no version was published for an hour."
      - alert: SplitRankQualityDegraded
        expr: max(splitrank_quality_rollback_version) > 0
        labels: { severity: critical }
        annotations:
          summary: 'The model ranks worse than before. Run `splitrank rollback {{ $value | printf "%.0f" }}`.'
