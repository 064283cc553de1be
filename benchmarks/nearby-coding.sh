#!/usr/bin/env bash
# Usage: benchmarks/nearby-coding.sh [BENCH_OPTION...]
#
# Alternates three nearby copies and the nearby 4+2 code under a burst of the daily size mix, on
# eight nearby nodes. Prints upload latency, nearby disk bytes per pending byte, and the CPU
# time of the nearby nodes per gigabyte. Needs about 6 GB.
# Variables: ROUND_COUNT (3), WARM_UP (15s), DURATION (20s), and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

if (($# == 0)); then
  set -- --size daily --max-size 64MB --rate 70
fi

measure_variant() {
  local is_coded=$1 nearby_pids start_millis
  shift
  start_cluster --regions sin,usw --nodes-per-region 8 --home-nodes 5 --link-bandwidth 100Mbps \
    --set "gateway.nearby_coding=$is_coded"
  mapfile -t nearby_pids < <(jq -r '.nodes[] | select(.region == "usw") | .pid' \
    "$cluster_directory/cluster.json")
  run_homeward bench "$@" --read-fraction 0 --warm-up 0 --duration "${WARM_UP:-15s}" >/dev/null
  start_millis=$(get_cpu_millis "${nearby_pids[@]}")
  run_homeward bench "$@" --read-fraction 0 --warm-up 0 --duration "${DURATION:-20s}" \
    --output "$cluster_directory/result.json" >/dev/null
  local cpu_millis=$(($(get_cpu_millis "${nearby_pids[@]}") - start_millis))
  # Open extents are sealed after two idle seconds.
  sleep 3
  jq -r --arg coded "$is_coded" --argjson cpu "$cpu_millis" \
    --argjson usw "$(run_homeward status --json | jq .regions.usw)" '
    def describe: "\(.p50_ms)/\(.p99_ms) ms";
    "nearby_coding=\($coded): p50/p99 up to 1 MB \(.operations.put | describe), "
    + "larger from the last byte \(.operations.large_put_from_last_byte | describe); "
    + "\($usw.stored_bytes / $usw.pending_bytes * 100 | round / 100) disk bytes per byte; "
    + "\($cpu / .uploaded_bytes * 1e7 | round / 10) CPU s/GB"' "$cluster_directory/result.json"
  stop_cluster
}

for ((round = 0; round < ${ROUND_COUNT:-3}; round++)); do
  measure_variant false "$@"
  measure_variant true "$@"
done
