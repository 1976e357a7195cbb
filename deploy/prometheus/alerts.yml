# docs/operating/monitoring.md says what to do about each alert.
# A node without a majority omits most gauges. If no node reports a gauge, the rules use the worst
# of those nodes' last values, so that an outage resolves no alert.
groups:
  - name: lattice
    rules:
      - alert: LatticeNodeDown
        expr: up{job="lattice"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: LatticeMajorityMissing
        expr: lattice_store_has_majority == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} reaches no majority of the store {{ $labels.store }}."

      - alert: LatticeReplicaDown
        expr: |
          (
            max by (job, store) (lattice_store_unavailable_replicas)
            or max by (job, store) (last_over_time(lattice_store_unavailable_replicas[1d])
              and on (job, instance) lattice_store_has_majority == 0)
          ) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "A replica of the store {{ $labels.store }} is unavailable."

      - alert: LatticeObjectServerDegraded
        expr: |
          max by (job, address) (lattice_object_server_is_ready) == 0
          or max by (job, address) (lattice_object_server_damaged_objects) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The object server {{ $labels.address }} is unreachable, behind or damaged."

      - alert: LatticeObjectSpaceLow
        # Below 4 GiB, the buyers that have uploaded the most are refused.
        expr: min by (job) (lattice_object_spare_bytes) < 5 * 2^30
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The object store has {{ $value | humanize1024 }}B left for uploads."

      - alert: LatticeObjectsLost
        expr: max by (job) (lattice_lost_groups) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} groups lack an object."

      - alert: LatticeStoreSpaceLow
        # Below 4 GiB, the buyers that have uploaded the most are refused.
        expr: |
          (
            min by (job, store) (lattice_store_spare_bytes)
            or min by (job, store) (last_over_time(lattice_store_spare_bytes[1d])
              and on (job, instance) lattice_store_has_majority == 0)
          ) < 5 * 2^30
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The store {{ $labels.store }} has {{ $value | humanize1024 }}B left for uploads."

      - alert: LatticeArchiveLagging
        expr: |
          (
            min by (job) (lattice_archive_lag_seconds)
            or max by (job) (last_over_time(lattice_archive_lag_seconds[1d])
              and on (job, instance) lattice_store_has_majority == 0)
          ) > 60
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "The archive is {{ $value }} s behind."

      - alert: LatticePaymentHeld
        expr: |
          (
            max by (job) (lattice_oldest_open_payment_age_seconds{state="held"})
            or max by (job) (last_over_time(lattice_oldest_open_payment_age_seconds{state="held"}[1d])
              and on (job, instance) lattice_store_has_majority == 0)
          ) > 180
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "A payment has been in escrow for {{ $value }} s."

      - alert: LatticeAuditFailed
        expr: |
          (
            max by (job) (lattice_unreviewed_failed_audits)
            or max by (job) (last_over_time(lattice_unreviewed_failed_audits[1d])
              and on (job, instance) lattice_store_has_majority == 0)
          ) > 0
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: "Failed audits that await a review: {{ $value }}."

      - alert: LatticeWorkersSaturated
        # Seconds of waiting in each second are the mean number of waiting jobs, in all queues.
        expr: |
          sum by (job, instance) (rate(lattice_worker_queue_seconds_sum[2m])) > 2 * lattice_workers
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: "On average {{ $value | humanize }} jobs wait for the workers of {{ $labels.instance }}."

      - alert: LatticeRequestsRefused
        expr: |
          sum by (job, instance) (rate(lattice_http_request_seconds_count{status="429"}[2m]))
            / sum by (job, instance) (rate(lattice_http_request_seconds_count[2m])) > 0.05
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its requests."

      - alert: LatticeCertificateExpiring
        # A node without a majority reports nothing else, and an expired certificate can cause that.
        expr: (last_over_time(lattice_certificate_expiry_timestamp_seconds[1h]) - time()) / 86400 < 30
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "A certificate of {{ $labels.instance }} or its store expires in {{ $value | humanize }} days."

      - alert: LatticeRequestsFailing
        expr: |
          sum by (job) (rate(lattice_http_request_seconds_count{route=~"/v1/.*", status=~"5.."}[5m]))
            / sum by (job) (rate(lattice_http_request_seconds_count{route=~"/v1/.*"}[5m])) > 0.02
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value | humanizePercentage }} of the API's requests fail."

      - alert: LatticeQuotesSlow
        expr: |
          1 - sum by (job) (rate(lattice_http_request_seconds_bucket{method="POST", route="/v1/quotes", status="200", le=~"30(.0)?"}[10m]))
            / sum by (job) (rate(lattice_http_request_seconds_count{method="POST", route="/v1/quotes", status="200"}[10m])) > 0.01
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanizePercentage }} of the quotes take over 30 s."

      - alert: LatticeSellersOffline
        expr: |
          min by (job) (lattice_listed_sellers{state="offline"}
            / ignoring (state) sum without (state) (lattice_listed_sellers)) > 0.2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanizePercentage }} of the listed sellers are offline."

      - alert: LatticePilotsStuck
        # The count has not fallen for two hours.
        expr: |
          min by (job) (lattice_listed_sellers{state="awaiting_pilots"}
            and resets(lattice_listed_sellers{state="awaiting_pilots"}[5m]) == 0) > 0
        for: 2h
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} sellers await their pilots, and none has finished in two hours."

      - alert: LatticeDeliveryLate
        expr: max by (job) (lattice_oldest_open_payment_age_seconds{state="undelivered"}) > 1800
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A buyer has waited {{ $value | humanizeDuration }} for a model that it paid for."
