#!/usr/bin/env bash
# Usage: benchmarks/commit-loss.sh RATE...
#
# Starts a local cluster, and uploads 1 KB objects through one gateway at each open-loop RATE while
# the link loses packets. Prints the latency beyond the round trip, and all nodes' CPU time per
# upload. The link simulator drops real datagrams, but only models TCP's retransmissions; for the
# kernel's TCP, run machines.sh on a lossy link.
# Variables: LOSSES ("0%/0 1%/0 1%/5ms"), a list of LOSS/MEAN_BURST_DURATION for each direction, and
# those of lib.sh. DEV_OPTIONS=--block-udp measures commits over TCP.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "${1:---help}"

query_cluster() {
  jq -r "$1" "$cluster_directory/cluster.json"
}

# Usage: upload_objects RATE DURATION
upload_objects() {
  "$homeward" bench --endpoint "$endpoint" --rtt 180ms --size 1KB --read-fraction 0.01 --rate "$1" \
    --warm-up 2s --duration "$2" --output "$result_file" >/dev/null ||
    echo "Some requests failed at rate=$1" >&2
}

start_cluster --regions sin,usw
run_homeward dev link sin usw --rtt 180ms >/dev/null
mapfile -t server_pids < <(list_node_pids)
result_file=$cluster_directory/result.json
endpoint=$(query_cluster '[.nodes[] | select(.region == "usw")][0].endpoint')
AWS_ACCESS_KEY_ID=$(query_cluster .access_key)
AWS_SECRET_ACCESS_KEY=$(query_cluster .secret_key)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY

for rate; do
  upload_objects "$rate" "${WARM_UP:-20s}"
  for loss in ${LOSSES:-0%/0 1%/0 1%/5ms}; do
    run_homeward dev link sin usw --loss "${loss%/*}" --loss-burst "${loss#*/}" >/dev/null
    start_millis=$(get_cpu_millis "${server_pids[@]}")
    upload_objects "$rate" "${DURATION:-30s}"
    cpu_millis=$(($(get_cpu_millis "${server_pids[@]}") - start_millis))
    jq -r --arg name "rate=$rate loss=$loss" --argjson cpu "$cpu_millis" '
      def format_excess: if . then "+\((. - 180) * 10 | round / 10)" else "infinite" end;
      .operations.put as $put
      | "\($name) p50=\($put.p50_ms | format_excess) p99=\($put.p99_ms | format_excess) "
      + "p99.9=\($put.p999_ms | format_excess) cpu_ms=\($cpu / .total_upload_count * 1000 | round / 1000)"' \
      "$result_file"
    warn_if_saturated "$result_file"
  done
  run_homeward dev link sin usw --loss 0% >/dev/null
done
