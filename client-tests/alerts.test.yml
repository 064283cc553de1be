# Unit tests of the example alerts, for "promtool test rules".
rule_files: [../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: A node that stops answering and a failed disk are no trend
    interval: 1m
    input_series:
      - {series: 'homeward_cluster_region_free_bytes{region="usw"}', values: 3000x10 1500x10}
      - {series: 'homeward_cluster_node_free_bytes{region="usw",node="a"}', values: 1000x10 stale}
      - {series: 'homeward_cluster_node_free_bytes{region="usw",node="b"}', values: 1000x10 500x10}
      - {series: 'homeward_cluster_node_capacity_bytes{region="usw",node="b"}', values: 2000x10 1000x10}
      - {series: 'homeward_cluster_node_free_bytes{region="usw",node="c"}', values: 1000x21}
    alert_rule_test:
      - {alertname: HomewardDisksFillWithin30Minutes, eval_time: 13m, exp_alerts: []}
      - {alertname: HomewardDisksFillWithin30Minutes, eval_time: 14m, exp_alerts: []}
  - name: A region fills although one of its nodes has room
    interval: 1m
    input_series:
      - {series: 'homeward_cluster_region_free_bytes{region="usw"}', values: 92000-100x10}
      - {series: 'homeward_cluster_node_free_bytes{region="usw",node="a"}', values: 1000-50x10}
      - {series: 'homeward_cluster_node_free_bytes{region="usw",node="b"}', values: 1000-50x10}
      - {series: 'homeward_cluster_node_free_bytes{region="usw",node="c"}', values: 90000x10}
    alert_rule_test:
      - alertname: HomewardDisksFillWithin30Minutes
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, region: usw}
            exp_annotations: {summary: Region usw will refuse uploads soon.}
  - name: Shed requests count as refusals
    interval: 1m
    input_series:
      - {series: homeward_gateway_refused_uploads_total, values: 0x10}
      - {series: 'homeward_gateway_shed_requests_total{kind="write"}', values: 0+600x10}
    alert_rule_test:
      - alertname: HomewardUploadsRefused
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Gateways answer 503 SlowDown.}
  - name: Damage found by a start is reported for an hour
    interval: 1m
    input_series:
      - {series: 'homeward_consensus_disk_faults_total{instance="a"}', values: 1x70}
      - {series: 'process_uptime_seconds{instance="a"}', values: 10+60x70}
    alert_rule_test:
      - alertname: HomewardIndexDiskFault
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: An index file on a was damaged or not writable.}
      - {alertname: HomewardIndexDiskFault, eval_time: 65m, exp_alerts: []}
  - name: Only a lasting slowness is reported
    interval: 1m
    input_series:
      - {series: 'homeward_node_slow{instance="a",resource="index_disk"}', values: 1 0 1x10}
    alert_rule_test:
      - {alertname: HomewardNodeSlow, eval_time: 6m, exp_alerts: []}
      - alertname: HomewardNodeSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, resource: index_disk}
            exp_annotations: {summary: The index_disk of a is much slower than on its peers.}
  - name: A lasting disagreement of the clocks pages once
    interval: 1m
    input_series:
      - {series: 'homeward_clock_expiry_suspended{instance="a"}', values: 0 1x5}
      - {series: 'homeward_clock_expiry_suspended{instance="b"}', values: 0 1x5}
    alert_rule_test:
      - {alertname: HomewardClocksDisagree, eval_time: 1m, exp_alerts: []}
      - alertname: HomewardClocksDisagree
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The nodes' clocks disagree or have jumped, so nothing expires; homeward status names them."}
  - name: Dropped lines of the access log are reported for a while
    interval: 1m
    input_series:
      - {series: 'homeward_s3_access_log_dropped_lines_total{instance="a"}', values: 0x3 7x30}
    alert_rule_test:
      - alertname: HomewardAccessLogIncomplete
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: The access log of a drops lines; its disk is full or slow.}
      - {alertname: HomewardAccessLogIncomplete, eval_time: 30m, exp_alerts: []}
  - name: Only the certificate that expires within 180 days is reported
    interval: 1m
    input_series:
      - {series: 'homeward_certificate_expiry_seconds{instance="a"}', values: 15000000x5}
      - {series: 'homeward_certificate_expiry_seconds{instance="b"}', values: 16000000x5}
    alert_rule_test:
      - alertname: HomewardCertificateExpiresWithin180Days
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: The certificate of a or of its authority expires soon.}
  - name: A frozen standby pages, and one whose backlog does not shrink gets a ticket
    interval: 1m
    input_series:
      - {series: 'homeward_cluster_standby_state{bucket="frozen", state="FROZEN"}', values: 1x20}
      - {series: 'homeward_cluster_standby_state{bucket="new", state="SEEDING"}', values: 1x20}
      - {series: 'homeward_cluster_standby_byte_lag_seconds{bucket="new"}', values: 1000x20}
      - {series: 'homeward_cluster_standby_awaited_bytes{bucket="new"}', values: 100+1x20}
      - {series: 'homeward_cluster_standby_byte_lag_seconds{bucket="draining"}', values: 1000x20}
      - {series: 'homeward_cluster_standby_awaited_bytes{bucket="draining"}', values: 100-1x20}
      - {series: 'homeward_cluster_standby_byte_lag_seconds{bucket="stuck"}', values: 1000x20}
      - {series: 'homeward_cluster_standby_awaited_bytes{bucket="stuck"}', values: 100x20}
    alert_rule_test:
      - alertname: HomewardStandbyNotFollowing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, bucket: frozen, state: FROZEN}
            exp_annotations: {summary: The standby of frozen is FROZEN; run homeward status.}
      - alertname: HomewardStandbyBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, bucket: stuck}
            exp_annotations: {summary: The standby of stuck falls behind; check its link and its disks.}
  - name: Only the shard that has lost commits pages
    interval: 1m
    input_series:
      - {series: 'homeward_cluster_group_has_lost_commits{group="1"}', values: 0x5}
      - {series: 'homeward_cluster_group_has_lost_commits{group="2"}', values: 1x5}
    alert_rule_test:
      - alertname: HomewardCommitsLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, group: "2"}
            exp_annotations: {summary: Shard 2 has lost acknowledged writes; run homeward status.}
