# Example Prometheus alerts. Scrape /metrics on every node and /metrics/cluster on one or two home
# nodes, both on the admin port and with a monitoring key as basic_auth and ca.crt as ca_file.
groups:
  - name: homeward
    rules:
      - alert: HomewardClusterMetricsAbsent
        expr: absent(homeward_cluster_map_version)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No node answers /metrics/cluster."}
      - alert: HomewardShardWithoutLeader
        expr: max by (group) (homeward_cluster_group_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.group }} has no leader; run homeward status."}
      - alert: HomewardRegionUnreachable
        expr: max by (region) (homeward_cluster_region_reachable) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Region {{ $labels.region }} is cut off."}
      - alert: HomewardLinkDown
        expr: max by (from, to) (homeward_cluster_link_up) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The link from {{ $labels.from }} to {{ $labels.to }} is down."}
      - alert: HomewardLinkOnDetour
        expr: max by (from, to) (homeward_cluster_link_detour) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The direct link from {{ $labels.from }} to {{ $labels.to }} is cut."}
      - alert: HomewardExtentsLost
        expr: max(homeward_cluster_lost_extents) > 0
        labels: {severity: page}
        annotations: {summary: "Objects are lost; run homeward lost-keys."}
      - alert: HomewardCommitsLost
        expr: max by (group) (homeward_cluster_group_has_lost_commits) == 1
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.group }} has lost acknowledged writes; run homeward status."}
      - alert: HomewardDivergedReplicaKept
        expr: homeward_consensus_diverged_copies > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} may hold writes that its shard lacks; run homeward status."}
      - alert: HomewardSubscriberDetached
        expr: max by (bucket, target) (homeward_cluster_subscriber_detached == 1 or homeward_cluster_subscriber_discarded_changes > 0)
        labels: {severity: page}
        annotations: {summary: "{{ $labels.target }} misses changes of {{ $labels.bucket }}; run homeward status."}
      - alert: HomewardSubscriberBehind
        expr: max by (bucket, target) (homeward_cluster_subscriber_lag_seconds) > 300
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.target }} is behind on {{ $labels.bucket }}; run homeward status."}
      - alert: HomewardExtentsUnavailable
        expr: max(homeward_cluster_unavailable_extents) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Objects cannot be read until nodes or disks return; run homeward status."}
      # A failed disk takes its free space with it, which is no trend.
      - record: node:homeward_free_bytes:predicted30m
        expr: >-
          min by (region, node) (
            (
              predict_linear(homeward_cluster_node_free_bytes[5m], 1800)
              unless resets(homeward_cluster_node_capacity_bytes[5m]) > 0
            )
            or homeward_cluster_node_free_bytes
          )
      # An extent needs three nodes with room.
      - alert: HomewardDisksFillWithin30Minutes
        expr: >-
          sum by (region) (node:homeward_free_bytes:predicted30m > bool 0) < 3
          and min by (region) (node:homeward_free_bytes:predicted30m) <= 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Region {{ $labels.region }} will refuse uploads soon."}
      - alert: HomewardUploadsRefused
        expr: >-
          (sum(rate(homeward_gateway_refused_uploads_total[5m])) or vector(0))
          + (sum(rate(homeward_gateway_shed_requests_total[5m])) or vector(0)) > 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Gateways answer 503 SlowDown."}
      - alert: HomewardDiskSpaceLow
        expr: >-
          min by (region)
          (homeward_cluster_region_free_bytes / homeward_cluster_region_capacity_bytes) < 0.2
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Region {{ $labels.region }} has less than 20% free space."}
      - alert: HomewardBacklogOld
        expr: max by (region) (homeward_cluster_region_oldest_pending_seconds) > 900
        labels: {severity: ticket}
        annotations: {summary: "Bytes have been only in {{ $labels.region }} for 15 minutes."}
      - alert: HomewardRepairStalled
        expr: max(homeward_cluster_under_replicated_extents) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Extents have been under-replicated for an hour."}
      - alert: HomewardStandbyNotFollowing
        expr: max by (bucket, state) (homeward_cluster_standby_state{state!~"FOLLOWING|REPAIRING|SEEDING"}) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The standby of {{ $labels.bucket }} is {{ $labels.state }}; run homeward status."}
      # The bytes of a first copy may take weeks.
      - alert: HomewardStandbyBehind
        expr: >-
          max by (bucket) (homeward_cluster_standby_row_lag_seconds) > 60
          or (max by (bucket) (homeward_cluster_standby_byte_lag_seconds) > 900
          and max by (bucket) (delta(homeward_cluster_standby_awaited_bytes[15m])) >= 0
          unless on (bucket) homeward_cluster_standby_state{state="SEEDING"} == 1)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The standby of {{ $labels.bucket }} falls behind; check its link and its disks."}
      - alert: HomewardShardDegraded
        expr: max by (group) (homeward_cluster_group_unavailable_voters) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.group }} lacks a voter; add an index node."}
      # A fault that a start finds is counted before the first scrape.
      - alert: HomewardIndexDiskFault
        expr: >-
          increase(homeward_consensus_disk_faults_total[1h]) > 0
          or (homeward_consensus_disk_faults_total > 0 and on (instance) process_uptime_seconds < 3600)
        labels: {severity: ticket}
        annotations: {summary: "An index file on {{ $labels.instance }} was damaged or not writable."}
      - alert: HomewardStorageDiskFailed
        expr: homeward_storage_failed_disks > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A storage disk of {{ $labels.instance }} is absent, hangs or returns errors."}
      - alert: HomewardNodeSlow
        expr: homeward_node_slow > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.resource }} of {{ $labels.instance }} is much slower than on its peers."}
      - alert: HomewardClocksDisagree
        expr: max(homeward_clock_expiry_suspended) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The nodes' clocks disagree or have jumped, so nothing expires; homeward status names them."}
      - alert: HomewardAccessLogIncomplete
        expr: increase(homeward_s3_access_log_dropped_lines_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The access log of {{ $labels.instance }} drops lines; its disk is full or slow."}
      - alert: HomewardNodeDown
        expr: max by (node) (homeward_cluster_node_alive) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.node }} does not answer."}
      - alert: HomewardCertificateExpiresWithin180Days
        expr: homeward_certificate_expiry_seconds - time() < 180 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} or of its authority expires soon."}
