#!/usr/bin/env bash
# Usage: benchmarks/overload.sh [SCENARIO...]
#
# Overloads a local cluster, in the order of the scenarios (default: all).
#   cold       uploads at the spike's rate on nodes that have just started; it must come first
#   normal     the bystander alone: 200 uploads/s of thumbnails, and reads of some of them
#   listings   the bystander, beside LIST_RATE (800) listings/s from another access key
#   reads      the bystander, beside GET_RATE (40000) reads/s from another access key
#   viewers    the bystander with 1 MB objects, beside VIEWERS (10000) stalled downloads
#   spike      RATE (3000) uploads/s of SIZE (4KB), 15 s at SPIKE_RATE (30000), then 20 s at RATE
#   gateway    300 uploads/s of 8 KB and 15 s at GATEWAY_RATE (15000) to one node, which is confined
#              to the core GATEWAY_CPU (0) for good; it runs only if it is named
# Uploads of "cold", "spike" and "gateway" are retried twice, and their timeline has one entry per second.
# Set SERVER_CPUS and CLIENT_CPUS, or the load takes the CPU time of the nodes. The default rates
# suit 12 cores for the nodes. Variables: THREADS (8) of the load, and those of lib.sh.
set -euo pipefail
# shellcheck source=benchmarks/lib.sh
source "$(dirname "$0")/lib.sh"
print_help_if_requested "$@"

upload_options=(--size "${SIZE:-4KB}" --threads "${THREADS:-8}" --timeout 10s)

# Prints the table of a run. A run without any success is a result too.
run_load() {
  { run_homeward bench --region usw --read-region usw --output "$cluster_directory/result.json" \
    "$@" || true; } | grep -v '^{'
}

# Usage: print_timeline FIELD...
print_timeline() {
  jq -r '.upload_timeline as $seconds | $ARGS.positional[] as $field
    | "\($field): \([$seconds[][$field]] | join(" "))"' "$cluster_directory/result.json" --args "$@"
}

run_retried_uploads() {
  run_load "${upload_options[@]}" --read-fraction 0.01 --retries 2 "$@"
  print_timeline success_count refused_count failed_count max_ms
}

# Usage: run_beside_storm BYSTANDER_SIZE STORM_OPTION...
run_beside_storm() {
  local size=$1 start_second=$(($(date +%s) + 3))
  shift
  local timing=(--start-at "$start_second" --duration 15s)
  { "$homeward" bench --dir "$cluster_directory/storm" --region usw --read-region usw --rate 0 \
    --threads "${THREADS:-8}" --size 4KB --warm-up 4s "${timing[@]}" "$@" || true; } |
    sed '/^{/d; 1,2d; s/^/storm: /' >"$cluster_directory/storm/output" &
  run_bystander "$size" "${timing[@]}"
  wait
  cat "$cluster_directory/storm/output"
}

run_bystander() {
  local size=$1 rate=200
  shift
  [[ $size == peak ]] || rate=20
  run_load --rate "$rate" --size "$size" --read-fraction 0.25 --warm-up 4s "$@"
  print_timeline max_ms
}

run_gateway_spike() {
  local node file=$cluster_directory/cluster.json
  node=$(jq '.nodes[] | select(.name == "usw-1")' "$file")
  taskset --all-tasks --pid --cpu-list "${GATEWAY_CPU:-0}" "$(jq .pid <<<"$node")" >/dev/null
  mkdir "$cluster_directory/gateway"
  jq --argjson node "$node" '.regions.usw.endpoints = [$node.endpoint]' "$file" \
    >"$cluster_directory/gateway/cluster.json"
  { "$homeward" bench --dir "$cluster_directory/gateway" --region usw --size 8KB --rate 300 \
    --read-fraction 0 --retries 2 --timeout 10s --threads 3 --warm-up 3s --duration 30s \
    --spike-rate "${GATEWAY_RATE:-15000}" --spike-start 2s --spike-duration 15s \
    --output "$cluster_directory/result.json" || true; } | grep -v '^{'
  print_timeline success_count refused_count failed_count
}

create_storm_key() {
  mkdir "$cluster_directory/storm"
  run_homeward key create --bucket '*' --json |
    jq --slurpfile cluster "$cluster_directory/cluster.json" \
      '$cluster[0] + {access_key, secret_key}' >"$cluster_directory/storm/cluster.json"
}

(($# > 0)) || set -- cold normal listings reads viewers spike
start_cluster --regions sin,usw --home-nodes 8 --index-nodes 5 --link-bandwidth 10Gbps
create_storm_key
is_warm=false
for scenario; do
  if [[ $scenario != cold && $is_warm == false ]]; then
    for rate in 500 "${RATE:-3000}"; do
      run_load "${upload_options[@]}" --rate "$rate" --list-rate 30 --read-fraction 0.1 \
        --warm-up 0 --duration "${WARM_UP:-20s}" >/dev/null
    done
    is_warm=true
  fi
  echo "== $scenario"
  start_metrics_interval
  case $scenario in
    cold) run_retried_uploads --rate "${SPIKE_RATE:-30000}" --warm-up 0 --duration 40s ;;
    normal) run_bystander peak --duration 15s ;;
    listings) run_beside_storm peak --list-rate "${LIST_RATE:-800}" --timeout 10s ;;
    reads) run_beside_storm peak --get-rate "${GET_RATE:-40000}" --timeout 10s ;;
    viewers) run_beside_storm 1MB --stalled-viewers "${VIEWERS:-10000}" ;;
    gateway) run_gateway_spike ;;
    spike)
      run_retried_uploads --rate "${RATE:-3000}" --warm-up 8s --duration 40s \
        --spike-rate "${SPIKE_RATE:-30000}" --spike-start 5s --spike-duration 15s
      ;;
    *)
      echo "Unknown scenario '$scenario'" >&2
      exit 1
      ;;
  esac
  print_metrics_interval
done
